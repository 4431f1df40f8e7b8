//! Turns a configured `host:port` into socket addresses.

use std::net::SocketAddr;
use std::time::Duration;

use commonware_runtime::{Clock, Error, Resolver};

const RESOLVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the socket addresses of `address`, or none if it is not a `host:port`.
pub async fn resolve_address(
    context: &(impl Clock + Resolver),
    address: &str,
) -> Result<Vec<SocketAddr>, Error> {
    if let Ok(socket) = address.parse() {
        return Ok(vec![socket]);
    }
    let Some((host, Ok(port))) = address
        .rsplit_once(':')
        .map(|(host, port)| (host, port.parse()))
    else {
        return Ok(Vec::new());
    };
    let ips = tokio::select! {
        biased;
        ips = context.resolve(host) => ips?,
        () = context.sleep(RESOLVE_TIMEOUT) => return Err(Error::Timeout),
    };
    Ok(ips
        .into_iter()
        .map(|ip| SocketAddr::new(ip, port))
        .collect())
}
