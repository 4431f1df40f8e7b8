//! Finds a player's address behind reverse proxies.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use axum::http::{HeaderMap, HeaderName};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The header to which each proxy appends the address of its own peer.
pub const X_FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");

/// An address such as `10.0.0.5`, or a network such as `10.0.0.0/24`, of proxies that append their
/// peer's address to `X-Forwarded-For`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TrustedProxy(IpNet);

impl FromStr for TrustedProxy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let address = || text.parse().map(|ip: IpAddr| ip.to_canonical().into());
        (text.parse().or_else(|_| address()).map(Self))
            .map_err(|_| format!("expected an IP address or a CIDR network, got {text:?}"))
    }
}

impl TryFrom<String> for TrustedProxy {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TrustedProxy> for String {
    fn from(proxy: TrustedProxy) -> Self {
        proxy.0.to_string()
    }
}

pub(crate) fn is_trusted(proxies: &[TrustedProxy], address: IpAddr) -> bool {
    proxies.iter().any(|proxy| proxy.0.contains(&address))
}

/// Returns the address from which the request entered the chain of trusted `proxies` that ends at
/// `peer`. The earlier entries of `X-Forwarded-For` are the client's own text, and are not read.
/// An IPv6 client is its /64 network.
pub fn find_client_address(proxies: &[TrustedProxy], peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let mut entries = (headers.get_all(X_FORWARDED_FOR).into_iter().rev())
        .flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
    let mut address = peer.to_canonical();
    while is_trusted(proxies, address)
        && let Some(forwarded_address) = entries.next().and_then(parse_address)
    {
        address = forwarded_address.to_canonical();
    }
    mask_interface_id(address)
}

/// Shortens an IPv6 address to its /64 network, all of which one host can use. An address in the
/// NAT64 prefix `64:ff9b::/32` stands for one IPv4 client, and stays whole.
pub(crate) fn mask_interface_id(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) if address.segments()[..2] != [0x64, 0xff9b] => {
            Ipv6Addr::from_bits(address.to_bits() & !u128::from(u64::MAX)).into()
        }
        _ => address,
    }
}

fn parse_address(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry.trim_ascii()).ok()?;
    let without_port = || text.parse().map(|address: SocketAddr| address.ip());
    text.parse().or_else(|_| without_port()).ok()
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderValue;

    use super::*;

    #[test]
    fn only_entries_that_trusted_proxies_wrote_are_read() {
        let proxies = ["10.0.0.0/24", "::1"].map(|text| text.parse().unwrap());
        let cases: [(&str, &[&[u8]], &str); 10] = [
            ("192.0.2.9", &[b"192.0.2.1"], "192.0.2.9"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &[b"192.0.2.1"], "192.0.2.1"),
            ("::ffff:10.0.0.1", &[b"192.0.2.1:443"], "192.0.2.1"),
            ("10.0.0.1", &[b"10.0.0.7, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"\xff, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"192.0.2.2", b"192.0.2.1"], "192.0.2.1"),
            ("::1", &[b"192.0.2.2, 2001:db8::1,10.0.0.2"], "2001:db8::"),
            ("64:ff9b::c000:201", &[], "64:ff9b::c000:201"),
            ("10.0.0.1", &[b"192.0.2.2, unknown"], "10.0.0.1"),
        ];
        for (peer, values, expected) in cases {
            let headers = (values.iter())
                .map(|value| (X_FORWARDED_FOR, HeaderValue::from_bytes(value).unwrap()))
                .collect();
            let address = find_client_address(&proxies, peer.parse().unwrap(), &headers);
            assert_eq!(address.to_string(), expected, "{peer} {headers:?}");
        }
    }
}
