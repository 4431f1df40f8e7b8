//! `account serve-sign-up`: creates an account for any player who sends a public key.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use meterchain_api::{TrustedProxy, find_client_address};
use meterchain_client::{AccountInfo, DEFAULT_LIFETIME_SLOTS, Simulation, TransactionResult};
use meterchain_types::{AccountKey, Hash, Name, PublicKey, SystemAction};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::node_proxy::{create_proxy, set_nodelay};
use crate::options::{KeyOptions, Keys, Network, NetworkOptions};
use crate::output::Output;
use crate::public_key::check_point;
use crate::runtime::run_until_interrupted;
use crate::submit::Call;

const MAX_REQUEST_BYTES: usize = 1024;
/// An account's name has this many leading bytes of its key, so a repeated request finds it.
const NAME_KEY_BYTES: usize = 6;
const LIMIT_PERIOD: Duration = Duration::from_secs(3600);
/// By default an address may create this many accounts in a period, however few the role has left.
const MIN_ADDRESS_LIMIT: u64 = 10;

#[derive(clap::Args)]
pub struct SignUpOptions {
    /// The account that signs; its role must allow creating accounts and nothing else
    #[arg(long, value_name = "NAME")]
    sender: Name,
    /// Each new account's CPU allowance per 24 hours [default: the most that the role allows]
    #[arg(long, value_name = "N")]
    allowance_us: Option<u64>,
    /// How many accounts one IP address may create in an hour [default: half of what the role has left]
    #[arg(long, value_name = "N")]
    accounts_per_hour: Option<u64>,
    /// The addresses or networks of reverse proxies, whose X-Forwarded-For names the player
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    trusted_proxies: Vec<TrustedProxy>,
    /// The address to listen on
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8490")]
    listen: SocketAddr,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    keys: KeyOptions,
}

impl SignUpOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let network = self.network.connect().await?;
        let proxy = create_proxy(&network).await?;
        let sender = network.get_account(self.sender).await?;
        let service = Service {
            sender: self.sender,
            allowance_us: choose_allowance(&sender, self.allowance_us)?,
            chain_id: network.get_chain_id().await?,
            keys: self.keys.load_keys(&network).await?,
            accounts_per_hour: self.accounts_per_hour,
            trusted_proxies: self.trusted_proxies,
            limit: Mutex::new(AddressLimit::new(Instant::now())),
            network,
        };
        service.check_keys(&sender)?;
        let listener = TcpListener::bind(self.listen)
            .await
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let url = format!("http://{}", listener.local_addr()?);
        let route = get(get_offer)
            .post(create_account)
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
        let router = Router::new()
            .route("/sign-up", route)
            .fallback_service(proxy)
            .with_state(Arc::new(service))
            .into_make_service_with_connect_info::<SocketAddr>();
        let serve_requests = async {
            output.print_result(
                &json!({ "url": url }),
                format!("players sign up at {url}/game until Ctrl-C"),
            )?;
            Ok(axum::serve(listener.tap_io(set_nodelay), router).await?)
        };
        run_until_interrupted(serve_requests).await.map(drop)
    }
}

/// Fails unless `sender` has no right but to create accounts, with at least `requested_us`.
fn choose_allowance(sender: &AccountInfo, requested_us: Option<u64>) -> Result<u64> {
    let name = sender.name;
    let rights = (sender.role.as_ref().map(|role| &role.rights))
        .filter(|rights| rights.can_create_accounts && !rights.can_ban && !rights.can_pause)
        .filter(|rights| !rights.can_recover)
        .filter(|_| name != Name::OPERATOR && !sender.can_deploy)
        .with_context(|| {
            format!(
                "--sender {name} must have the right to create accounts and no other, because its key stays online; see `meterchain account set-role --help`"
            )
        })?;
    let allowance_us = requested_us.unwrap_or(rights.max_allowance_us);
    ensure!(
        allowance_us <= rights.max_allowance_us,
        "--allowance-us {allowance_us} exceeds the {} that the role of {name} allows",
        rights.max_allowance_us
    );
    Ok(allowance_us)
}

/// Keeps one address from using the role's whole daily limit.
struct AddressLimit {
    period_start: Instant,
    account_counts: HashMap<IpAddr, u64>,
}

impl AddressLimit {
    fn new(period_start: Instant) -> Self {
        Self {
            period_start,
            account_counts: HashMap::new(),
        }
    }

    /// Counts one account for `address`, unless it has reached `max_account_count`.
    fn try_acquire(&mut self, address: IpAddr, max_account_count: u64, now: Instant) -> bool {
        if now.duration_since(self.period_start) >= LIMIT_PERIOD {
            *self = Self::new(now);
        }
        let account_count = self.account_counts.entry(address).or_default();
        let is_allowed = *account_count < max_account_count;
        *account_count += u64::from(is_allowed);
        is_allowed
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SignUpRequest {
    public_key: PublicKey,
}

#[derive(Serialize)]
struct SignUpResponse {
    account: Name,
    /// A final height at which the account exists.
    height: u64,
}

enum SignUpError {
    InvalidKey(anyhow::Error),
    NameInUse(Name),
    AddressLimit,
    RoleLimit,
    Unavailable(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for SignUpError {
    fn from(error: E) -> Self {
        Self::Unavailable(error.into())
    }
}

impl IntoResponse for SignUpError {
    fn into_response(self) -> Response {
        match self {
            Self::InvalidKey(error) => (StatusCode::BAD_REQUEST, error.to_string()),
            Self::NameInUse(name) => (
                StatusCode::CONFLICT,
                format!("The account {name} exists with another key."),
            ),
            Self::AddressLimit => (
                StatusCode::TOO_MANY_REQUESTS,
                "This address has created too many accounts. Try again in an hour.".to_owned(),
            ),
            Self::RoleLimit => (
                StatusCode::TOO_MANY_REQUESTS,
                "The daily limit of new accounts is reached. Try again later.".to_owned(),
            ),
            Self::Unavailable(error) => {
                tracing::warn!("cannot create an account: {error:#}");
                (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "Sign-up is unavailable. Try again later.".to_owned(),
                )
            }
        }
        .into_response()
    }
}

struct Service {
    network: Network,
    chain_id: Hash,
    sender: Name,
    keys: Keys,
    allowance_us: u64,
    accounts_per_hour: Option<u64>,
    trusted_proxies: Vec<TrustedProxy>,
    limit: Mutex<AddressLimit>,
}

impl Service {
    fn create_call(&self, name: Name, keys: Vec<AccountKey>) -> Call {
        let action = SystemAction::CreateAccount {
            name,
            keys,
            threshold: 1,
            allowance_us: self.allowance_us,
            used_us: 0,
        };
        Call::system(self.sender, &action)
    }

    /// Fails at the start, instead of at the first player, if the keys cannot sign for `sender`.
    fn check_keys(&self, sender: &AccountInfo) -> Result<()> {
        let body = self.create_call(self.sender, vec![]).to_transaction(0, 0);
        let transaction = self.keys.sign_transaction(&self.chain_id, body);
        let authorizations = transaction.authorizations();
        ensure!(
            authorizations.len() >= sender.threshold.into()
                && (authorizations.iter())
                    .all(|signer| sender.keys.contains(&AccountKey::full(signer.public_key))),
            "expected --key-file with {} of the full keys of {}",
            sender.threshold,
            sender.name
        );
        Ok(())
    }

    async fn find_account(
        &self,
        name: Name,
        key: AccountKey,
    ) -> Result<Option<SignUpResponse>, SignUpError> {
        match self
            .network
            .client
            .find_account::<AccountInfo>(name)
            .await?
        {
            Some(account) if !account.keys.contains(&key) => Err(SignUpError::NameInUse(name)),
            account => Ok(account.map(|account| SignUpResponse {
                account: name,
                height: account.height,
            })),
        }
    }

    /// A whole site can share one address, so the default follows the role's limit: an address stops
    /// once it has created as many accounts in the period as the role has left for everyone.
    async fn compute_address_limit(&self) -> Result<u64> {
        if let Some(account_count) = self.accounts_per_hour {
            return Ok(account_count);
        }
        let role = self.network.get_account(self.sender).await?.role;
        Ok((role.map_or(0, |role| role.available_action_count)).max(MIN_ADDRESS_LIMIT))
    }

    /// Succeeds also if a concurrent request has created the account.
    async fn submit_creation(&self, call: Call, address: IpAddr) -> Result<(), SignUpError> {
        let client = &self.network.client;
        let simulation: Value = call.simulate(client).await?;
        if check_receipt(&simulation)? == Creation::Duplicate {
            return Ok(());
        }
        let max_account_count = self.compute_address_limit().await?;
        if !(self.limit.lock().await).try_acquire(address, max_account_count, Instant::now()) {
            return Err(SignUpError::AddressLimit);
        }
        let max_cpu_us = Simulation::deserialize(&simulation)?.suggested_max_cpu_us;
        let slot = simulation["slot"].as_u64().context("expected a slot")?;
        let body = call.to_transaction(max_cpu_us, slot + DEFAULT_LIFETIME_SLOTS);
        let transaction = self.keys.sign_transaction(&self.chain_id, body);
        let result: TransactionResult = client.submit_until_final(&[transaction]).await?.remove(0);
        match &result.receipt {
            Some(receipt) => check_receipt(receipt).map(drop),
            None => Err(anyhow!("the transaction is {}: {:?}", result.status, result.error).into()),
        }
    }
}

#[derive(PartialEq)]
enum Creation {
    New,
    Duplicate,
}

fn check_receipt(receipt: &Value) -> Result<Creation, SignUpError> {
    match receipt["error_code"].as_str() {
        None => Ok(Creation::New),
        Some("account_exists") => Ok(Creation::Duplicate),
        Some("role_limit_exceeded") => Err(SignUpError::RoleLimit),
        Some(code) => Err(anyhow!("create_account ends with {code}").into()),
    }
}

async fn get_offer(State(service): State<Arc<Service>>) -> Json<Value> {
    Json(json!({ "chain_id": service.chain_id, "allowance_us": service.allowance_us.to_string() }))
}

async fn create_account(
    State(service): State<Arc<Service>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    Json(SignUpRequest { public_key }): Json<SignUpRequest>,
) -> Result<Json<SignUpResponse>, SignUpError> {
    check_point(&public_key).map_err(SignUpError::InvalidKey)?;
    let name: Name = format!("guest-{}", hex::encode(&public_key.0[..NAME_KEY_BYTES])).parse()?;
    let key = AccountKey::full(public_key);
    if let Some(response) = service.find_account(name, key).await? {
        return Ok(Json(response));
    }
    let call = service.create_call(name, vec![key]);
    let address = find_client_address(&service.trusted_proxies, peer.ip(), &headers);
    service.submit_creation(call, address).await?;
    let response = service.find_account(name, key).await?;
    Ok(Json(response.with_context(|| {
        format!("no node has the new account {name} yet")
    })?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_applies_to_each_address_and_period() {
        let start = Instant::now();
        let mut limit = AddressLimit::new(start);
        let (first, second) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        assert!(limit.try_acquire(first, 1, start));
        assert!(!limit.try_acquire(first, 1, start + LIMIT_PERIOD / 2));
        assert!(limit.try_acquire(second, 1, start + LIMIT_PERIOD / 2));
        assert!(limit.try_acquire(first, 1, start + LIMIT_PERIOD));
    }
}
