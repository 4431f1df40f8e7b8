//! Passkeys sign through WebAuthn and pay for their verification, and the state finds an account by its key.

use meterchain_crypto::{TransactionVerifier, verify_authorization};
use meterchain_platform::WorkerPool;
use meterchain_testkit::{SoftwarePasskey, TestChain, assert_golden, derive_full_key, parse_name};
use meterchain_types::SystemAction::{AddKey, CreateAccount, RemoveKey, SetKeys};
use meterchain_types::{
    AccountKey, Assertion, Authorization, ErrorCode, Hash, KeyScheme, MAX_ASSERTION_BYTES,
    PlayerKey, Rules, SignedTransaction, Transaction, decode, encode,
};

use crate::support::*;

const FLAGS_OFFSET: usize = 32;

/// Returns a chain on which `player0` also has the passkey.
fn create_chain() -> (TestChain, SoftwarePasskey) {
    let (mut chain, passkey) = (TestChain::default(), SoftwarePasskey::derive("phone"));
    let key = AccountKey::full(passkey.public_key());
    assert_eq!(
        chain
            .run_system_action("player0", &AddKey { key })
            .error_code,
        None
    );
    (chain, passkey)
}

fn list_holders(chain: &TestChain, public_key: &PlayerKey) -> Vec<String> {
    let names =
        meterchain_chain::list_key_holders(&chain.head.state, public_key, None, 10).unwrap();
    names.iter().map(ToString::to_string).collect()
}

fn is_index_complete(chain: &TestChain) -> bool {
    meterchain_chain::records::is_key_index_complete(&chain.head.header, &chain.head.state).unwrap()
}

#[test]
fn assertion_needs_its_type_its_challenge_and_a_verified_user() {
    let (passkey, message) = (SoftwarePasskey::derive("phone"), Hash([0xfb; 32]));
    let is_valid = |edit: &dyn Fn(&mut Assertion)| {
        verify_authorization(&passkey.sign_edited(&message, edit), &message)
    };
    for flags in 0..=u8::MAX {
        for extensions in [&[][..], &[0xa0]] {
            let actual = is_valid(&|assertion| {
                assertion.authenticator_data[FLAGS_OFFSET] = flags;
                assertion.authenticator_data.extend(extensions);
            });
            // Bits 1 and 5 are reserved, and bit 7 announces extensions.
            let expected = [0x05, 0x0d, 0x1d].contains(&(flags & 0x5d))
                && (flags >= 0x80) != extensions.is_empty();
            assert_eq!(actual, expected, "flags {flags:#x} with {extensions:?}");
        }
    }
    assert!(!is_valid(&|assertion| assertion
        .authenticator_data
        .truncate(36)));
    for (old, new, expected) in [
        (
            "false}",
            r#"false,"other_keys_can_be_added_here":"text"}"#,
            true,
        ),
        ("webauthn.get", "webauthn.create", false),
        ("-_v7", "+/v7", false),
        (r#"","origin"#, r#"=","origin"#, false),
        (r#"{"type""#, r#"{"challenge":"AA","type""#, false),
    ] {
        let actual = is_valid(&|assertion| {
            let text = String::from_utf8(assertion.client_data.clone()).unwrap();
            assert!(text.contains(old), "{text}");
            assertion.client_data = text.replace(old, new).into_bytes();
        });
        assert_eq!(actual, expected, "{new}");
    }
    assert!(!verify_authorization(
        &passkey.sign_edited(&message, |_| ()),
        &Hash::ZERO
    ));
}

#[test]
fn relay_cannot_change_any_byte_of_an_authorization() {
    for name in ["phone", "laptop", "tablet", "token"] {
        let original = SoftwarePasskey::derive(name).sign_edited(&Hash::ZERO, |_| ());
        assert!(verify_authorization(&original, &Hash::ZERO));
        let negated = Authorization {
            signature: SoftwarePasskey::negate_signature(&original.signature),
            ..original.clone()
        };
        assert!(!verify_authorization(&negated, &Hash::ZERO));
        for offset in 0..encode(&original).len() {
            let mut bytes = encode(&original);
            bytes[offset] ^= 1;
            assert!(
                !decode(&bytes).is_ok_and(|changed| verify_authorization(&changed, &Hash::ZERO)),
                "{offset}"
            );
        }
    }
}

#[test]
fn verifier_keeps_the_order_of_mixed_schemes() {
    let (chain, passkey) = create_chain();
    let cases = Vec::from_iter((0..24).map(|index| {
        let (transaction, is_valid) = (chain.create_script("player0", &[]), index % 5 > 1);
        let ed25519 = chain
            .sign_transaction(transaction.clone())
            .authorizations()
            .to_vec();
        let assertion = passkey
            .sign_transaction(&chain.chain.id(), transaction.clone())
            .authorizations()
            .to_vec();
        let mut authorizations =
            [[&assertion[..], &ed25519].concat(), ed25519, assertion][index % 3].clone();
        authorizations.last_mut().unwrap().signature.0[0] ^= u8::from(!is_valid);
        (
            SignedTransaction::new(transaction, authorizations),
            is_valid,
        )
    }));
    let (transactions, expected): (Vec<_>, Vec<bool>) = cases
        .iter()
        .map(|(transaction, is_valid)| (transaction, is_valid))
        .unzip();
    let verifier = TransactionVerifier::new(chain.chain.id(), WorkerPool::inline());
    assert_eq!(verifier.verify(&transactions), expected);
}

#[test]
fn passkey_pays_for_its_verification() {
    let (mut chain, passkey) = create_chain();
    let price = Rules::LATEST.passkeys.unwrap();
    let ordinary = chain.run_script(&[]);
    let sign_with_limit = |max_cpu_us| {
        let transaction = Transaction {
            max_cpu_us,
            ..chain.create_script("player0", &[])
        };
        passkey.sign_transaction(&chain.chain.id(), transaction)
    };
    assert!(
        find_refusal(&chain, &sign_with_limit(price.charge_us))
            .unwrap()
            .contains("outside the range")
    );
    let signed = sign_with_limit(5_000);
    let (block, _) = chain.build_block(std::slice::from_ref(&signed));
    assert_eq!(get_verdict(&chain, &block), Ok(()));
    let receipt = &block.entries[0].receipt;
    assert_eq!(receipt.error_code, None);
    assert!(
        receipt.cpu_us > ordinary.cpu_us + price.charge_us
            && receipt.fuel > ordinary.fuel + price.fuel
    );

    let mut authorizations = signed.authorizations().to_vec();
    authorizations[0].signature.0[0] ^= 1;
    let forged = SignedTransaction::new(signed.body().clone(), authorizations);
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries[0].transaction = forged),
        Err("R2")
    );
}

#[test]
fn simulation_covers_the_passkey_of_an_account_that_has_no_other_key() {
    let (mut chain, passkey) = create_chain();
    let public_key = derive_full_key("player0").public_key.id;
    chain.run_system_action("player0", &RemoveKey { public_key });
    let mut transaction = chain.create_script("player0", &[]);
    transaction.max_cpu_us = suggest_limit(&chain, &transaction);
    let signed = passkey.sign_transaction(&chain.chain.id(), transaction);
    let block = create_slow_producer(&chain).append_block(&[signed]);
    assert_eq!(block.entries[0].receipt.error_code, None);
}

#[test]
fn key_authorizes_only_under_its_own_scheme() {
    let mut chain = TestChain::default();
    let public_key = PlayerKey {
        scheme: KeyScheme::PasskeyEven,
        ..derive_full_key("other").public_key
    };
    chain.run_system_action(
        "player0",
        &AddKey {
            key: AccountKey::full(public_key),
        },
    );
    let signed = chain.sign_with_keys(chain.create_script("player0", &[]), &["other"]);
    assert!(
        find_refusal(&chain, &signed)
            .unwrap()
            .contains("do not authorize")
    );
}

#[test]
fn neither_the_operator_nor_protocol_version_4_has_passkeys() {
    let passkey = SoftwarePasskey::derive("phone");
    let action = AddKey {
        key: AccountKey::full(passkey.public_key()),
    };
    for (rules, sender) in [(Rules::LATEST, "operator"), (Rules::V4, "player0")] {
        let mut chain = TestChain::with_rules(rules);
        assert_eq!(
            chain.run_system_action(sender, &action).error_code,
            Some(ErrorCode::InvalidArguments)
        );
        let signed = passkey.sign_transaction(&chain.chain.id(), chain.create_script(sender, &[]));
        assert!(find_refusal(&chain, &signed).is_some());
    }
}

#[test]
fn index_follows_every_change_of_full_keys() {
    let (mut chain, passkey) = create_chain();
    let (phone, original) = (passkey.public_key(), derive_full_key("player0").public_key);
    assert_eq!(list_holders(&chain, &original), ["player0"]);
    let creation = CreateAccount {
        name: parse_name("ann"),
        keys: vec![
            AccountKey::full(phone),
            create_session_key("session", "probe", u64::MAX),
        ],
        threshold: 1,
        allowance_us: 0,
        used_us: 0,
    };
    chain.run_system_action("operator", &creation);
    assert_eq!(list_holders(&chain, &phone), ["ann", "player0"]);
    assert!(list_holders(&chain, &derive_full_key("session").public_key).is_empty());

    chain.run_system_action(
        "player0",
        &RemoveKey {
            public_key: phone.id,
        },
    );
    assert_eq!(list_holders(&chain, &phone), ["ann"]);
    for (threshold, expected) in [
        (2, vec![vec!["ann"], vec!["player0"]]),
        (1, vec![vec![], vec!["ann", "player0"]]),
    ] {
        let recovery = SetKeys {
            account: parse_name("ann"),
            keys: vec![AccountKey::full(original)],
            threshold,
        };
        chain.run_system_action("operator", &recovery);
        assert_eq!(
            [phone, original]
                .map(|key| list_holders(&chain, &key))
                .to_vec(),
            expected
        );
    }
}

#[test]
fn blocks_after_an_upgrade_index_every_older_account() {
    let mut genesis = meterchain_testkit::create_genesis(1, 2_500);
    genesis.protocol_version = Rules::V4.version;
    let mut chain = TestChain::new(&genesis);
    switch_rules(&mut chain, Rules::V5);
    assert!(!is_index_complete(&chain));
    // The first block reaches `player0`, and only the last one `player2499`.
    let new_key = derive_full_key("replacement");
    for name in ["player2499", "player0"] {
        let action = SetKeys {
            account: parse_name(name),
            keys: vec![new_key.clone()],
            threshold: 1,
        };
        assert_eq!(chain.run_system_action(name, &action).error_code, None);
        assert!(!is_index_complete(&chain));
    }
    chain.append_block(&[]);
    assert!(is_index_complete(&chain));
    for index in 0..2_500 {
        let name = format!("player{index}");
        let holders = list_holders(&chain, &derive_full_key(&name).public_key);
        assert_eq!(
            holders,
            Vec::from_iter((1..2_499).contains(&index).then_some(name))
        );
    }
    assert_eq!(
        list_holders(&chain, &new_key.public_key),
        ["player0", "player2499"]
    );
    let root = chain.head.header.state_root;
    assert_eq!(chain.append_block(&[]).header.state_root, root);
}

#[test]
fn recovery_key_only_replaces_the_keys_and_only_until_it_expires() {
    let mut chain = TestChain::default();
    let expiry_slot = chain.next_slot + 10;
    let key = AccountKey::recovery(derive_full_key("link").public_key, expiry_slot);
    let set_key = |account, key: &AccountKey| SetKeys {
        account: parse_name(account),
        keys: vec![key.clone()],
        threshold: 1,
    };
    let invalid = Some(ErrorCode::InvalidArguments);
    for (sender, action, expected) in [
        ("player0", AddKey { key: key.clone() }, invalid),
        ("player0", set_key("player0", &key), invalid),
        ("operator", set_key("operator", &key), invalid),
        ("operator", set_key("player0", &key), None),
    ] {
        assert_eq!(
            chain.run_system_action(sender, &action).error_code,
            expected
        );
    }
    let passkey = AccountKey::full(SoftwarePasskey::derive("phone").public_key());
    let sign_action = |chain: &TestChain, action| {
        chain.sign_with_keys(
            chain.create_system_transaction("player0", &action),
            &["link"],
        )
    };
    let is_admitted =
        |chain: &TestChain, transaction| chain.head.check_admission(transaction).unwrap().is_ok();
    let roll = chain.sign_with_keys(chain.sign_roll("player0").body().clone(), &["link"]);
    let addition = sign_action(
        &chain,
        AddKey {
            key: passkey.clone(),
        },
    );
    let replacement = sign_action(&chain, set_key("player0", &passkey));
    assert!(!is_admitted(&chain, &roll) && !is_admitted(&chain, &addition));
    assert!(is_admitted(&chain, &replacement));

    let mut late_chain = chain.clone();
    late_chain.next_slot = expiry_slot;
    late_chain.append_block(&[]);
    assert!(replacement.expiry_slot > expiry_slot && !is_admitted(&late_chain, &replacement));
    chain.next_slot = expiry_slot;
    assert_eq!(
        chain.append_block(&[replacement]).entries[0]
            .receipt
            .error_code,
        None
    );
    assert_eq!(chain.get_account("player0").keys, [passkey]);
}

#[test]
fn format_of_a_passkey_transaction_is_stable() {
    let (chain, passkey) = (TestChain::default(), SoftwarePasskey::derive("phone"));
    let action = AddKey {
        key: AccountKey::full(SoftwarePasskey::derive("laptop").public_key()),
    };
    let mut transaction = Transaction {
        max_cpu_us: 500,
        expiry_slot: 3_600_000_000,
        salt: 5,
        ..chain.create_system_transaction("player0", &action)
    };
    transaction.options.incarnation = Some(0);
    let signed = passkey.sign_transaction(&Hash::ZERO, transaction.clone());
    assert_golden("v5_passkey_transaction", signed.as_bytes());
    assert_eq!(
        decode::<SignedTransaction>(signed.as_bytes()).unwrap(),
        signed
    );
    assert_eq!(
        passkey.public_key().to_string().parse(),
        Ok(passkey.public_key())
    );

    let oversized = passkey.sign_edited(&Hash::ZERO, |assertion| {
        assertion.client_data.resize(MAX_ASSERTION_BYTES, b' ')
    });
    let bytes = encode(&SignedTransaction::new(transaction, vec![oversized]));
    let error = decode::<SignedTransaction>(&bytes).unwrap_err();
    assert!(
        error
            .to_string()
            .ends_with("have 1061 bytes, expected at most 1024"),
        "{error}"
    );
}
