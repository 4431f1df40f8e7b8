//! The built-in `system` contract. Its actions are metered and billed like any other.

use meterchain_crypto::has_valid_keys;
use meterchain_metering::InputSource;
use meterchain_metering::window::{WindowOverflow, add_charge, compute_usage};
use meterchain_state::StateReader;
use meterchain_types::{
    Account, AccountBase, AccountKey, ChangeSlots, ContractRecord, ContractVersion, DrawKeys,
    EpochConfig, ErrorCode, Event, Hash, KeyScope, LocalFault, MAX_LIFETIME_SLOTS, Name,
    Parameters, Producer, Role, RoleGrant, ScheduledCallId, SystemAction, SystemRequest,
    Transaction, UsageWindow, Version, compute_epoch_base, state_key,
};
use meterchain_vm::fuel::CHECKPOINT_INTERVAL;
use meterchain_vm::{Execution, Halt, Host, validate_module};

use super::host::TransactionHost;
use super::scheduled_call::postpone_call;
use crate::records::{
    compute_code_bytes, read_account, read_account_revision, read_change_slots, read_contract,
    read_draw_limit, read_epoch,
};
use crate::{InvalidKeys, validate_keys};

/// Returns a new account whose carried-over usage `used_us` is charged at `slot`.
pub(crate) fn create_account(
    keys: Vec<AccountKey>,
    threshold: u8,
    allowance_us: u64,
    used_us: u64,
    slot: u64,
) -> Result<Account, WindowOverflow> {
    let window = add_charge(
        &UsageWindow {
            allowance_us,
            ..UsageWindow::default()
        },
        slot,
        used_us,
    )?;
    Ok(Account {
        window,
        storage_quota_bytes: 0,
        can_deploy: false,
        threshold,
        keys,
        ..Default::default()
    })
}

pub(super) fn run_system_action<S: InputSource>(
    host: &mut TransactionHost<'_, '_, S>,
    transaction: &Transaction,
    initial_fuel: u64,
) -> Result<Execution, LocalFault> {
    let rules = host.environment.rules;
    let mut call = SystemCall {
        host,
        sender: transaction.sender,
        expiry_slot: transaction.expiry_slot,
        fuel: initial_fuel,
        events: Vec::new(),
    };
    let result = call
        .charge_fuel(rules.engine.fuel.system_action)
        .and_then(|()| {
            call.run_action(SystemRequest::decode_under(
                rules,
                &transaction.action,
                &transaction.args,
            )?)
        });
    let result = match result {
        Ok(()) => Ok(Vec::new()),
        Err(Halt::Outcome(code)) => Err(code),
        Err(Halt::Fault(fault)) => return Err(fault),
    };
    Ok(Execution {
        events: call.events,
        ..Execution::without_contract(result, call.fuel)
    })
}

struct SystemCall<'a, 'host, 'block, S: InputSource> {
    host: &'a mut TransactionHost<'host, 'block, S>,
    sender: Name,
    expiry_slot: u64,
    fuel: u64,
    /// Those of a retried call.
    events: Vec<Event>,
}

fn require_condition(condition: bool, code: ErrorCode) -> Result<(), ErrorCode> {
    condition.then_some(()).ok_or(code)
}

/// Returns whether `role` includes `action`.
fn is_delegated(role: &Role, action: &SystemAction) -> bool {
    match action {
        SystemAction::CreateAccount { allowance_us, .. } => {
            role.can_create_accounts && *allowance_us <= role.max_allowance_us
        }
        SystemAction::SetAllowance { allowance_us, .. } => {
            role.can_raise_allowances && *allowance_us <= role.max_allowance_us
        }
        SystemAction::SetKeys { .. } => role.can_recover,
        SystemAction::SetBanned { .. } => role.can_ban,
        SystemAction::SetPaused { .. } => role.can_pause,
        _ => false,
    }
}

impl<S: InputSource> SystemCall<'_, '_, '_, S> {
    /// Checks that the sender may run `action`, and counts the use of a delegated right.
    fn authorize_action(&mut self, action: &SystemAction) -> Result<(), Halt> {
        let is_open = match action {
            SystemAction::AddKey { .. }
            | SystemAction::RemoveKey { .. }
            | SystemAction::Deploy { .. }
            | SystemAction::RetryCall { .. }
            | SystemAction::SetSponsorship { .. } => true,
            SystemAction::SetKeys { account, .. } => *account == self.sender,
            SystemAction::CancelScheduledCall { contract, .. } => *contract == self.sender,
            SystemAction::RecordSeed { .. }
            | SystemAction::PostponeCall { .. }
            | SystemAction::PostponeTicket { .. } => true,
            _ => false,
        };
        if is_open || self.sender == Name::OPERATOR {
            return Ok(());
        }
        let (sender_name, slot) = (self.sender, self.host.environment.slot);
        let mut sender = self.load_account(&sender_name)?;
        let grant = (sender.role.as_mut())
            .filter(|grant| is_delegated(&grant.role, action))
            .ok_or(ErrorCode::Unauthorized)?;
        match action {
            SystemAction::SetKeys { account, .. } => self.check_recovery(&grant.role, account)?,
            // Lowering an allowance would be a ban, and no delegate may fund itself or another.
            SystemAction::SetAllowance {
                account,
                allowance_us,
            } => {
                let account = self.load_account(account)?;
                let is_raise = account.window.allowance_us <= *allowance_us;
                require_condition(is_raise && account.role.is_none(), ErrorCode::Unauthorized)?;
            }
            _ => {}
        }
        let usage = compute_usage(&grant.window, slot).map_err(ErrorCode::from)?;
        require_condition(usage.available_us > 0, ErrorCode::RoleLimitExceeded)?;
        grant.window = add_charge(&grant.window, slot, 1).map_err(ErrorCode::from)?;
        self.write_account(&sender_name, &sender)
    }

    /// Whoever replaces an account's keys gains its rights, so `role` recovers only a plain player.
    fn check_recovery(&self, role: &Role, name: &Name) -> Result<(), Halt> {
        let account = self.load_account(name)?;
        let is_player = *name != Name::OPERATOR
            && account.window.allowance_us <= role.max_allowance_us
            && account.role.is_none()
            && account.sponsorship.is_none()
            && !account.can_deploy
            && read_contract(self.host.state, name)?.is_none();
        Ok(require_condition(is_player, ErrorCode::Unauthorized)?)
    }

    /// Checks `base` against the account that `action` changes, and records the change.
    fn track_change(
        &mut self,
        action: &SystemAction,
        base: Option<AccountBase>,
    ) -> Result<(), Halt> {
        let (sender, environment) = (self.sender, self.host.environment);
        let Some(name) = action.get_changed_account(sender) else {
            return Ok(());
        };
        // Pausing a name without an account fails as `unknown_contract`.
        let account = match action.changes_contract() {
            true => Account::default(),
            false => self.load_account(&name)?,
        };
        let state = &mut *self.host.state;
        let revision = read_account_revision(state, &name)?;
        if let Some(AccountBase::Digest(digest)) = base {
            let is_current = action.is_current_base(digest, sender, &account, &revision);
            require_condition(is_current, ErrorCode::StaleAccountChange)?;
        }
        // A digest can be signed long before its lifetime, so only the revision covers that interval.
        if let Some(revision) = action.compute_next_revision(sender, &account, revision) {
            state.write_record(&state_key::account_revision(&name), &revision)?;
        }
        if !environment.rules.has_change_slots {
            return Ok(());
        }
        let observed_slot = match base {
            Some(AccountBase::ObservedSlot(slot)) => slot,
            // The revision omits some changes, such as the addition of a session key that is later dropped.
            Some(AccountBase::Digest(_)) => self.expiry_slot.saturating_sub(MAX_LIFETIME_SLOTS),
            None => u64::MAX,
        };
        let mut slots = read_change_slots(state, &name)?;
        let is_current = slots.find_last_conflict(action, sender, &account) <= Some(observed_slot);
        require_condition(is_current, ErrorCode::StaleAccountChange)?;
        slots.record_change(action, sender, &account, environment.slot, observed_slot);
        Ok(state.write_record(&state_key::change_slots(&name), &slots)?)
    }

    fn run_action(&mut self, SystemRequest { action, base }: SystemRequest) -> Result<(), Halt> {
        self.authorize_action(&action)?;
        if self.host.environment.rules.has_account_bases {
            self.track_change(&action, base)?;
        }
        let environment = self.host.environment;
        let is_recovery = action.is_recovery(self.sender);
        // A page that asks its player for a session must not obtain the whole account.
        let has_recovery_key = action.get_new_keys().iter().any(AccountKey::is_recovery);
        require_condition(
            is_recovery || !has_recovery_key,
            ErrorCode::InvalidArguments,
        )?;
        match action {
            SystemAction::CreateAccount {
                name,
                keys,
                threshold,
                allowance_us,
                used_us,
            } => {
                require_condition(
                    name != Name::SYSTEM && read_account(self.host.state, &name)?.is_none(),
                    ErrorCode::AccountExists,
                )?;
                let account =
                    create_account(keys, threshold, allowance_us, used_us, environment.slot)
                        .map_err(ErrorCode::from)?;
                // The operator can sign a creation together with the grants that follow it.
                if environment.rules.has_change_slots && self.sender != Name::OPERATOR {
                    let slots = ChangeSlots::from_creation(environment.slot);
                    (self.host.state).write_record(&state_key::change_slots(&name), &slots)?;
                }
                self.write_account(&name, &account)?;
                Ok(self.host.update_key_index(&name, &[], &account.keys)?)
            }
            SystemAction::SetAllowance {
                account,
                allowance_us,
            } => {
                // The operator could otherwise lock itself out for good.
                require_condition(account != Name::OPERATOR, ErrorCode::InvalidArguments)?;
                self.update_account(account, |account| {
                    account.window.allowance_us = allowance_us
                })
            }
            SystemAction::SetQuota {
                account,
                storage_quota_bytes,
            } => self.update_account(account, |account| {
                account.storage_quota_bytes = storage_quota_bytes
            }),
            SystemAction::SetDeployPermission {
                account,
                can_deploy,
            } => self.update_account(account, |account| account.can_deploy = can_deploy),
            SystemAction::SetKeys {
                account,
                keys,
                threshold,
            } => self.update_keys(account, |account| {
                (account.keys, account.threshold) = (keys, threshold);
                // A thief's offer would let other accounts go on spending the allowance.
                if is_recovery && environment.rules.ends_sponsorship_on_recovery {
                    account.sponsorship = None;
                }
            }),
            SystemAction::AddKey { key } => self.update_keys(self.sender, |account| {
                // A session key is replaced when it is added again, and dropped once it has expired.
                account.keys.retain(|existing| match existing.scope {
                    KeyScope::Full => true,
                    KeyScope::Session { expiry_slot, .. } => {
                        expiry_slot >= environment.slot && existing.public_key != key.public_key
                    }
                });
                account.keys.push(key);
            }),
            SystemAction::RemoveKey { public_key } => {
                let keys = self.load_account(&self.sender)?.keys;
                require_condition(
                    keys.iter().any(|key| key.public_key.id == public_key),
                    ErrorCode::InvalidArguments,
                )?;
                self.update_keys(self.sender, |account| {
                    account.keys.retain(|key| key.public_key.id != public_key)
                })
            }
            SystemAction::Deploy { code } => self.deploy_code(code),
            SystemAction::ScheduleEpoch {
                activation_height,
                protocol_version,
                producers,
                parameters,
            } => self.schedule_epoch(activation_height, protocol_version, producers, parameters),
            SystemAction::ChangeEpoch {
                base,
                activation_height,
                protocol_version,
                producers,
                parameters,
                draw_keys,
            } => {
                let current = environment.epoch;
                let scheduled = read_epoch(self.host.state, current.epoch.saturating_add(1))?;
                let current_base = compute_epoch_base(
                    current.protocol_version,
                    &current.producers,
                    &current.parameters,
                    scheduled.as_ref(),
                );
                require_condition(base == current_base, ErrorCode::StaleEpochChange)?;
                if let Some(keys) = draw_keys {
                    // Replacing the keys in use would change the seeds of pending tickets.
                    let is_in_use = keys.is_dealt_to(&current.producers)
                        && self
                            .host
                            .state
                            .get(&state_key::draw_keys(&keys.producers_hash))?
                            .is_some();
                    require_condition(!is_in_use, ErrorCode::InvalidArguments)?;
                    self.write_draw_keys(&keys, &producers)?;
                }
                self.schedule_epoch(activation_height, protocol_version, producers, parameters)
            }
            SystemAction::SetRole { account, role } => self.update_account(account, |account| {
                // A changed role keeps its use so far.
                let window = account.role.take().map(|grant| grant.window);
                account.role = role.map(|role| {
                    let window = UsageWindow {
                        allowance_us: role.actions_per_day.into(),
                        ..window.unwrap_or_default()
                    };
                    Box::new(RoleGrant { role, window })
                });
            }),
            SystemAction::SetBanned { account, is_banned } => {
                require_condition(account != Name::OPERATOR, ErrorCode::InvalidArguments)?;
                // One stolen key must not be able to disable the other delegates.
                require_condition(
                    self.sender == Name::OPERATOR || self.load_account(&account)?.role.is_none(),
                    ErrorCode::Unauthorized,
                )?;
                self.update_account(account, |account| account.is_banned = is_banned)
            }
            SystemAction::SetPaused {
                contract,
                is_paused,
            } => {
                let record =
                    read_contract(self.host.state, &contract)?.ok_or(ErrorCode::UnknownContract)?;
                let record = ContractRecord {
                    is_paused,
                    ..record
                };
                Ok(self
                    .host
                    .state
                    .write_record(&state_key::contract(&contract), &record)?)
            }
            SystemAction::SetSponsorship { sponsorship } => {
                self.update_account(self.sender, |account| account.sponsorship = sponsorship)
            }
            SystemAction::RetryCall { id, proof } => {
                let execution = self.host.retry_call(&id, &proof, self.fuel)?;
                (self.fuel, self.events) = (execution.fuel, execution.events);
                Ok(execution.result.map(drop)?)
            }
            SystemAction::CancelCall { id } => self.host.cancel_call(&id),
            SystemAction::SetDrawKeys { keys } => {
                let current = environment.epoch;
                let scheduled = read_epoch(self.host.state, current.epoch.saturating_add(1))?;
                let scheduled = scheduled.filter(|epoch| keys.is_dealt_to(&epoch.producers));
                self.write_draw_keys(&keys, &scheduled.as_ref().unwrap_or(current).producers)
            }
            // The block's ticket queue checks and applies them.
            SystemAction::RecordSeed { .. } | SystemAction::PostponeTicket { .. } => Ok(
                require_condition(self.host.settlement_fuel.is_some(), ErrorCode::Unauthorized)?,
            ),
            SystemAction::PostponeCall {
                contract,
                action,
                key,
                attempt_id,
            } => {
                require_condition(self.sender == Name::SYSTEM, ErrorCode::Unauthorized)?;
                let id = ScheduledCallId {
                    contract,
                    action,
                    key,
                };
                // No other rejection can be that of an attempt.
                let error_code = ErrorCode::ArithmeticOverflow;
                Ok(postpone_call(
                    environment,
                    self.host.state,
                    &id,
                    attempt_id,
                    error_code,
                )?)
            }
            SystemAction::CancelScheduledCall {
                contract,
                action,
                key,
            } => {
                let id = ScheduledCallId {
                    contract,
                    action,
                    key,
                };
                let was_pending = self.host.write_scheduled_call(&id, None)?;
                Ok(require_condition(was_pending, ErrorCode::CallNotOwed)?)
            }
            SystemAction::SetDrawLimit { contract, fuel } => {
                Ok((self.host.state).write_record(&state_key::draw_limit(&contract), &fuel)?)
            }
        }
    }

    fn write_draw_keys(&mut self, keys: &DrawKeys, producers: &[Producer]) -> Result<(), Halt> {
        require_condition(keys.is_dealt_to(producers), ErrorCode::InvalidArguments)?;
        Ok((self.host.state).write_record(&state_key::draw_keys(&keys.producers_hash), keys)?)
    }

    fn schedule_epoch(
        &mut self,
        activation_height: u64,
        protocol_version: u32,
        mut producers: Vec<Producer>,
        parameters: Parameters,
    ) -> Result<(), Halt> {
        let environment = self.host.environment;
        if !environment.rules.keeps_producer_order {
            producers.sort_by_key(|producer| producer.public_key);
        }
        let epoch = environment
            .epoch
            .epoch
            .checked_add(1)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        let next_height = environment
            .height
            .checked_add(1)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        let config = EpochConfig {
            version: Version,
            epoch,
            activation_height: activation_height.max(next_height),
            protocol_version,
            producers,
            parameters,
        };
        require_condition(
            config.validate().is_ok()
                && config.producers.iter().all(has_valid_keys)
                && protocol_version >= environment.epoch.protocol_version,
            ErrorCode::InvalidArguments,
        )?;
        self.host
            .state
            .write_record(&state_key::epoch(epoch), &config)?;
        Ok(())
    }

    /// Adds `fuel` in steps of at most one interval, with a checkpoint after each.
    fn charge_fuel(&mut self, fuel: u64) -> Result<(), Halt> {
        let total_fuel = self
            .fuel
            .checked_add(fuel)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        while self.fuel < total_fuel {
            self.fuel = self
                .fuel
                .saturating_add(CHECKPOINT_INTERVAL)
                .min(total_fuel);
            self.host.check_meter(self.fuel)?;
        }
        Ok(())
    }

    fn load_account(&self, name: &Name) -> Result<Account, Halt> {
        Ok(read_account(self.host.state, name)?.ok_or(ErrorCode::UnknownAccount)?)
    }

    fn update_account(
        &mut self,
        name: Name,
        update: impl FnOnce(&mut Account),
    ) -> Result<(), Halt> {
        let mut account = self.load_account(&name)?;
        update(&mut account);
        self.write_account(&name, &account)
    }

    /// Like [`Self::update_account`], for an `update` that changes keys.
    fn update_keys(&mut self, name: Name, update: impl FnOnce(&mut Account)) -> Result<(), Halt> {
        let mut account = self.load_account(&name)?;
        let old_keys = account.keys.clone();
        update(&mut account);
        self.write_account(&name, &account)?;
        Ok(self
            .host
            .update_key_index(&name, &old_keys, &account.keys)?)
    }

    fn write_account(&mut self, name: &Name, account: &Account) -> Result<(), Halt> {
        let has_key_limit_error = self.host.environment.rules.has_key_limit_error;
        validate_keys(name, &account.keys, account.threshold).map_err(|error| match error {
            InvalidKeys::TooManyKeys { .. } | InvalidKeys::TooManyScopeEntries { .. }
                if has_key_limit_error =>
            {
                ErrorCode::TooManyKeys
            }
            _ => ErrorCode::InvalidArguments,
        })?;
        self.host
            .state
            .write_record(&state_key::account(name), account)?;
        Ok(())
    }

    /// Schedules `code`, replacing a deployment that is not active yet. The rows are kept.
    fn deploy_code(&mut self, code: Vec<u8>) -> Result<(), Halt> {
        require_condition(
            self.load_account(&self.sender)?.can_deploy,
            ErrorCode::Unauthorized,
        )?;
        let rules = self.host.environment.rules;
        self.charge_fuel(rules.engine.fuel.deploy.compute_fuel(code.len()))?;
        let summary = validate_module(rules, &code).map_err(|_| ErrorCode::InvalidModule)?;
        (self.host.meter).count_compilation(summary.compile_us, rules)?;
        let (slot, parameters) = (
            self.host.environment.slot,
            &self.host.environment.epoch.parameters,
        );
        let activation_slot = slot
            .checked_add(parameters.deployment_delay_slots)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        let code_hash = Hash::of_bytes(&code);
        let mut record = read_contract(self.host.state, &self.sender)?.unwrap_or_default();
        require_condition(
            slot.saturating_sub(record.latest_deployment_slot) >= summary.deployment_interval_slots,
            ErrorCode::DeploymentTooSoon,
        )?;
        record.latest_deployment_slot = slot;
        if let Some(limits) = rules.engine.draw_limits
            && record.versions.is_empty()
            && read_draw_limit(self.host.state, &self.sender)?.is_none()
        {
            let key = state_key::draw_limit(&self.sender);
            self.host.state.write_record(&key, &limits.default_fuel)?;
        }
        // A module is never removed: old receipts need its ABI, and contracts can share it.
        if record
            .versions
            .iter()
            .all(|version| version.code_hash != code_hash)
        {
            self.host
                .storage_deltas
                .total
                .insert(self.sender, compute_code_bytes(&code).into());
        }
        record
            .versions
            .retain(|version| version.activation_slot <= slot);
        if record.versions.len() >= ContractRecord::MAX_VERSIONS {
            record.versions.remove(0);
        }
        record.versions.push(ContractVersion {
            activation_slot,
            code_hash,
        });
        self.host
            .state
            .write_record(&state_key::contract(&self.sender), &record)?;
        self.host
            .state
            .write_value(&state_key::code(&code_hash), &code)?;
        Ok(())
    }
}
