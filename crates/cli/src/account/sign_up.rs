//! `account serve-sign-up`: creates an account for any player who sends a public key or a passkey.

mod count_log;

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::{ConnectInfo, DefaultBodyLimit, FromRequest, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use meterchain_api::{TrustedProxy, find_client_address};
use meterchain_client::{
    AccountInfo, Client, DEFAULT_LIFETIME_SLOTS, Simulation, TransactionResult, TransactionStatus,
};
use meterchain_types::{AccountKey, Hash, Name, PlayerKey, Rules, SystemAction};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::timeout;

use self::count_log::{CountLog, CountRecord, get_state_directory};
use crate::call::Call;
use crate::node_proxy::{REQUEST_TIMEOUT, create_proxy, serve_connections};
use crate::options::{KeyOptions, Keys, Network, NetworkOptions};
use crate::output::Output;
use crate::public_key::check_point;
use crate::runtime::run_until_interrupted;

const MAX_REQUEST_BYTES: usize = 1024;
/// Starts the name of an account whose player chose none.
const GUEST_PREFIX: &str = "guest-";
/// Such a name has this many leading bytes of its key, so a repeated request finds it.
const NAME_KEY_BYTES: usize = 6;
const LIMIT_PERIOD: Duration = Duration::from_secs(3600);
/// By default an address may create this many accounts in a period, however few the role has left.
const MIN_ADDRESS_LIMIT: u64 = 10;
/// The game's page waits for 30 s.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(28);
/// After this long without an answer, the service looks for another node.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);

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
        let chain_id = network.get_chain_id().await?;
        let directory = (network.devnet.as_ref())
            .map_or_else(get_state_directory, |devnet| devnet.directory().to_owned());
        let file_name = format!("sign-up-{chain_id}-{}.jsonl", self.sender);
        let limit = AddressLimit::load(&directory, &file_name).with_context(|| {
            format!(
                "cannot store the addresses' counts in {}; set STATE_DIRECTORY to a writable directory",
                directory.display()
            )
        })?;
        let service = Service {
            sender: self.sender,
            allowance_us: choose_allowance(&sender, self.allowance_us)?,
            chain_id,
            keys: self.keys.load_keys(&network).await?,
            accounts_per_hour: self.accounts_per_hour,
            trusted_proxies: self.trusted_proxies,
            limit: Mutex::new(limit),
            name_locks: Mutex::default(),
            key_locks: Mutex::default(),
            network: Mutex::new(Arc::new(network)),
            network_options: self.network,
        };
        service.check_keys(&service.network.lock().await.client, &sender)?;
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
            .with_state(Arc::new(service));
        let serve_requests = async {
            output.print_result(
                &json!({ "url": url }),
                format!("players sign up at {url}/game until Ctrl-C"),
            )?;
            serve_connections(listener, router, REQUEST_TIMEOUT).await;
            Ok(())
        };
        run_until_interrupted(serve_requests).await.map(drop)
    }
}

/// Fails unless `sender` has no right but to create accounts, with at least `requested_us`.
fn choose_allowance(sender: &AccountInfo, requested_us: Option<u64>) -> Result<u64> {
    let name = sender.name;
    let rights = (sender.role.as_ref().map(|role| &role.rights))
        .filter(|rights| rights.can_create_accounts && !rights.can_ban && !rights.can_pause)
        .filter(|rights| !rights.can_recover && !rights.can_raise_allowances)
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
    period_end: Instant,
    addresses: HashMap<IpAddr, AddressUsage>,
    log: CountLog,
}

#[derive(Default)]
struct AddressUsage {
    /// The accounts that were created, or may still be.
    names: HashSet<Name>,
    /// How much of its daily limit the role had used at the address's first request.
    initial_used_count: Option<u64>,
}

/// How many accounts an address may create in a period.
#[derive(Clone, Copy)]
enum Quota {
    Fixed(u64),
    /// A whole site can share one address, so the default follows what the role has left.
    Shared {
        daily_count: u64,
        available_count: u64,
    },
}

impl AddressLimit {
    /// Continues the period that an earlier process has recorded in the file, unless it has ended.
    fn load(directory: &Path, file_name: &str) -> Result<Self> {
        let (log, records) = CountLog::open(directory, file_name)?;
        let mut limit = Self {
            period_end: Instant::now(),
            addresses: HashMap::new(),
            log,
        };
        for record in records {
            let Some(remaining_time) = record.get_remaining_time() else {
                continue;
            };
            limit.period_end = Instant::now() + remaining_time.min(LIMIT_PERIOD);
            let usage = limit.addresses.entry(record.address).or_default();
            usage.initial_used_count = record.initial_used_count;
            match record.is_counted {
                true => usage.names.insert(record.name),
                false => usage.names.remove(&record.name),
            };
        }
        Ok(limit)
    }

    /// Counts the account `name` for `address` once, unless the address has used up its `quota`.
    fn try_acquire(&mut self, address: IpAddr, name: Name, quota: Quota, now: Instant) -> bool {
        if now >= self.period_end {
            self.period_end = now + LIMIT_PERIOD;
            self.addresses.clear();
            report_log_error(self.log.remove_records());
        }
        // `available_count` includes the creations that are not final yet, so the half counts the role's
        // use at an address's first request. An address also stops at as many accounts as are left for everyone.
        let usage = self.addresses.entry(address).or_default();
        let max_account_count = match quota {
            Quota::Fixed(count) => count,
            Quota::Shared {
                daily_count,
                available_count,
            } => {
                let used_count = daily_count.saturating_sub(available_count);
                let initial_used_count = *usage.initial_used_count.get_or_insert(used_count);
                let half_count = daily_count.saturating_sub(initial_used_count) / 2;
                half_count.min(available_count).max(MIN_ADDRESS_LIMIT)
            }
        };
        let is_new = (usage.names.len() as u64) < max_account_count && usage.names.insert(name);
        let is_counted = usage.names.contains(&name);
        if is_new {
            self.record_change(address, name);
        }
        is_counted
    }

    fn release_name(&mut self, address: IpAddr, name: Name) {
        if let Some(usage) = self.addresses.get_mut(&address) {
            usage.names.remove(&name);
            self.record_change(address, name);
        }
    }

    fn record_change(&mut self, address: IpAddr, name: Name) {
        let usage = &self.addresses[&address];
        report_log_error(self.log.append_record(&CountRecord {
            period_end: SystemTime::now() + (self.period_end - Instant::now()),
            address,
            name,
            is_counted: usage.names.contains(&name),
            initial_used_count: usage.initial_used_count,
        }));
    }
}

/// A full disk does not stop sign-up, because the counts in memory stay complete.
fn report_log_error(result: std::io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!("cannot store the addresses' counts, so a restart would lose them: {error}");
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SignUpRequest {
    public_key: PlayerKey,
    name: Option<Name>,
}

impl SignUpRequest {
    fn resolve_name(&self) -> Result<Name> {
        let Some(name) = self.name else {
            let digits = hex::encode(&self.public_key.id.0[..NAME_KEY_BYTES]);
            return Ok(format!("{GUEST_PREFIX}{digits}").parse()?);
        };
        // It could take the name that another player's key derives.
        ensure!(
            !name.as_str().starts_with(GUEST_PREFIX) && name != Name::SYSTEM,
            "A name cannot be system, or start with {GUEST_PREFIX}."
        );
        Ok(name)
    }
}

#[derive(Serialize)]
struct SignUpResponse {
    account: Name,
    /// A final height at which the account exists.
    height: u64,
}

enum SignUpError {
    InvalidRequest(anyhow::Error),
    KeyInUse,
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
            Self::InvalidRequest(error) => (StatusCode::BAD_REQUEST, error.to_string()),
            Self::KeyInUse => (
                StatusCode::CONFLICT,
                "An account has this key already. Sign in with it.".to_owned(),
            ),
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
    network: Mutex<Arc<Network>>,
    network_options: NetworkOptions,
    chain_id: Hash,
    sender: Name,
    keys: Keys,
    allowance_us: u64,
    accounts_per_hour: Option<u64>,
    trusted_proxies: Vec<TrustedProxy>,
    limit: Mutex<AddressLimit>,
    name_locks: LockTable<Name>,
    key_locks: LockTable<PlayerKey>,
}

type LockTable<K> = Mutex<HashMap<K, Weak<Mutex<()>>>>;

async fn acquire_lock<K: Eq + std::hash::Hash>(
    table: &LockTable<K>,
    key: K,
) -> OwnedMutexGuard<()> {
    let mut locks = table.lock().await;
    locks.retain(|_, lock| lock.strong_count() > 0);
    let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
    locks.insert(key, Arc::downgrade(&lock));
    drop(locks);
    lock.lock_owned().await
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
    fn check_keys(&self, client: &Client, sender: &AccountInfo) -> Result<()> {
        let body = self
            .create_call(self.sender, vec![])
            .to_transaction(client, 0, 0);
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

    /// Replaces the client, whose node may be frozen, or whose minimum height a recovery may have
    /// abandoned. An older state is harmless, because no name is created twice.
    async fn reconnect_network(&self) -> Result<Arc<Network>> {
        let network = Arc::new(self.network_options.connect().await?);
        let chain_id = network.get_chain_id().await?;
        ensure!(
            chain_id == self.chain_id,
            "expected chain {}, got {chain_id}",
            self.chain_id
        );
        *self.network.lock().await = network.clone();
        Ok(network)
    }

    async fn find_account(
        network: &Network,
        name: Name,
        key: AccountKey,
    ) -> Result<Option<SignUpResponse>, SignUpError> {
        match network.client.find_account::<AccountInfo>(name).await? {
            Some(account) if !account.keys.contains(&key) => Err(SignUpError::NameInUse(name)),
            account => Ok(account.map(|account| SignUpResponse {
                account: name,
                height: account.height,
            })),
        }
    }

    async fn load_quota(&self, network: &Network) -> Result<Quota> {
        if let Some(account_count) = self.accounts_per_hour {
            return Ok(Quota::Fixed(account_count));
        }
        let role = network.get_account(self.sender).await?.role;
        let (daily_count, available_count) = role.map_or((0, 0), |role| {
            (
                role.rights.actions_per_day.into(),
                role.available_action_count,
            )
        });
        Ok(Quota::Shared {
            daily_count,
            available_count,
        })
    }

    async fn ensure_account(
        &self,
        name: Name,
        key: AccountKey,
        address: IpAddr,
    ) -> Result<SignUpResponse, SignUpError> {
        let mut network = self.network.lock().await.clone();
        let existing = match timeout(
            NODE_TIMEOUT,
            Self::find_account(&network, name, key.clone()),
        )
        .await
        {
            Err(_) | Ok(Err(SignUpError::Unavailable(_))) => {
                network = self.reconnect_network().await?;
                Self::find_account(&network, name, key.clone()).await?
            }
            Ok(existing) => existing?,
        };
        if let Some(response) = existing {
            return Ok(response);
        }
        Self::check_key_is_new(&network, name, &key).await?;
        self.submit_creation(&network, name, key.clone(), address)
            .await?;
        let response = Self::find_account(&network, name, key).await?;
        Ok(response.with_context(|| format!("no node has the new account {name} yet"))?)
    }

    /// A key from a recovery must not lead its player to a second, empty account.
    async fn check_key_is_new(
        network: &Network,
        name: Name,
        key: &AccountKey,
    ) -> Result<(), SignUpError> {
        let rules = Rules::find(network.client.get_chain().await?.protocol_version)
            .unwrap_or(Rules::LATEST);
        if !key.exists_under(rules) {
            return Err(SignUpError::InvalidRequest(anyhow!(
                "Passkeys need protocol version 5."
            )));
        }
        if rules.has_key_index {
            let holders = network.client.list_key_holders(&key.public_key).await?;
            if !holders.is_empty() && !holders.contains(&name) {
                return Err(SignUpError::KeyInUse);
            }
        }
        Ok(())
    }

    /// Succeeds also if an earlier transaction has created the account. No second one can create it again.
    async fn submit_creation(
        &self,
        network: &Network,
        name: Name,
        key: AccountKey,
        address: IpAddr,
    ) -> Result<(), SignUpError> {
        let call = self.create_call(name, vec![key]);
        let client = &network.client;
        let simulation: Value = call.simulate(client).await?;
        if check_receipt(&simulation)? == Creation::Duplicate {
            return Ok(());
        }
        let quota = self.load_quota(network).await?;
        if !(self.limit.lock().await).try_acquire(address, name, quota, Instant::now()) {
            return Err(SignUpError::AddressLimit);
        }
        let max_cpu_us = Simulation::deserialize(&simulation)?.suggested_max_cpu_us;
        let slot = simulation["slot"].as_u64().context("expected a slot")?;
        let body = call.to_transaction(client, max_cpu_us, slot + DEFAULT_LIFETIME_SLOTS);
        let transaction = self.keys.sign_transaction(&self.chain_id, body);
        let result: TransactionResult = client.submit_until_final(&[transaction]).await?.remove(0);
        let outcome = match &result.receipt {
            Some(receipt) => check_receipt(receipt).map(drop),
            None => Err(anyhow!("the transaction is {}: {:?}", result.status, result.error).into()),
        };
        // After any other failure, a copy of the transaction may still create the account.
        if outcome.is_err()
            && (result.receipt.is_some() || result.status == TransactionStatus::Expired)
        {
            self.limit.lock().await.release_name(address, name);
        }
        outcome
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
    request: Request,
) -> Result<Json<SignUpResponse>, SignUpError> {
    let address = find_client_address(&service.trusted_proxies, peer.ip(), request.headers());
    let creation = async {
        let Json(request) = (Json::<SignUpRequest>::from_request(request, &()).await)
            .map_err(|rejection| SignUpError::InvalidRequest(anyhow!(rejection.body_text())))?;
        let public_key = request.public_key;
        check_point(&public_key).map_err(SignUpError::InvalidRequest)?;
        let name = request
            .resolve_name()
            .map_err(SignUpError::InvalidRequest)?;
        // A concurrent request with the same name or key must see this one's account.
        let guards = (
            acquire_lock(&service.name_locks, name).await,
            acquire_lock(&service.key_locks, public_key).await,
        );
        // The task outlives a request that is abandoned, as its transaction does.
        let task = tokio::spawn(async move {
            let _guards = guards;
            (service.ensure_account(name, AccountKey::full(public_key), address)).await
        });
        task.await?
    };
    timeout(RESPONSE_TIMEOUT, creation).await?.map(Json)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_name(index: usize) -> Name {
        format!("guest-{index}").parse().unwrap()
    }

    #[test]
    fn limit_applies_to_each_address_and_period() {
        let directory = tempfile::tempdir().unwrap();
        let mut limit = AddressLimit::load(directory.path(), "counts").unwrap();
        let start = Instant::now();
        let mut try_acquire = |address, index, now| {
            limit.try_acquire(address, create_name(index), Quota::Fixed(1), now)
        };
        let (first, second) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        assert!(try_acquire(first, 0, start));
        assert!(!try_acquire(first, 1, start + LIMIT_PERIOD / 2));
        assert!(try_acquire(first, 0, start + LIMIT_PERIOD / 2));
        assert!(try_acquire(second, 2, start + LIMIT_PERIOD / 2));
        assert!(try_acquire(first, 3, start + LIMIT_PERIOD));
    }

    #[test]
    fn restart_keeps_the_counts_of_the_current_period() {
        let directory = tempfile::tempdir().unwrap();
        let load_limit = || AddressLimit::load(directory.path(), "counts").unwrap();
        let address = IpAddr::from([192, 0, 2, 1]);
        let try_acquire = |index, delay| {
            load_limit().try_acquire(
                address,
                create_name(index),
                Quota::Fixed(1),
                Instant::now() + delay,
            )
        };
        assert!(try_acquire(0, Duration::ZERO));
        assert!(!try_acquire(1, Duration::ZERO));

        let path = directory.path().join("counts");
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "\n{\"torn").unwrap();
        load_limit().release_name(address, create_name(0));
        let ended_record = CountRecord {
            period_end: SystemTime::UNIX_EPOCH,
            address,
            name: create_name(9),
            is_counted: true,
            initial_used_count: None,
        };
        load_limit().log.append_record(&ended_record).unwrap();
        assert!(try_acquire(1, Duration::ZERO));
        assert!(!try_acquire(2, LIMIT_PERIOD / 2));
        assert!(try_acquire(2, LIMIT_PERIOD));
        assert!(!try_acquire(1, Duration::ZERO));
    }
}
