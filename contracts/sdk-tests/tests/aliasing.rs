use meterchain_sdk::testing::TestChain;
use meterchain_sdk::{Call, Data, SdkError, Table};
use sdk_tests::aliasing::*;

#[test]
fn write_within_the_update_of_its_row_aborts() {
    let mut chain = TestChain::new();
    chain.set_row(&COINS, &1, &100);
    (chain.send_call("alice", transfer_coins::call(1, 2, 30))).unwrap();
    let receipt = chain.send_call("alice", transfer_coins::call(1, 1, 30));
    assert_eq!(receipt.abort_name.as_deref(), Some("row_in_use"));
    assert_eq!(
        [1, 2].map(|key| chain.get_row(&COINS, &key)),
        [Some(70), Some(30)]
    );

    let receipt = chain.send_call("alice", remove_within_update::call(1));
    assert!(receipt.has_error(SdkError::RowInUse));
}

#[test]
fn loop_that_moves_its_rows_visits_each_once() {
    let mut chain = TestChain::new();
    for player in 1..=3 {
        chain.set_row(&SCORES, &player, &(100 * u64::from(player)));
        chain.set_row(&COINS, &player, &u64::from(player));
    }
    chain.send_call("alice", halve_scores::call()).unwrap();
    assert_eq!(
        chain.call_view(list_scores::call(true)).unwrap(),
        [(1, 50), (2, 100), (3, 150)]
    );
    chain.send_call("alice", shift_coins::call()).unwrap();
    assert_eq!(
        [1, 11, 12, 13, 21].map(|key| chain.get_row(&COINS, &key)),
        [None, Some(1), Some(2), Some(3), None]
    );
}

#[test]
fn index_does_not_stand_in_for_another_of_its_name() {
    let receipt = TestChain::new().call_view(list_scores::call(false));
    assert!(receipt.logs[0].ends_with("`by_score` was not passed to `IndexedTable::new`"));
}

#[test]
fn index_function_has_no_input_but_its_row() {
    let mut chain = TestChain::new();
    for kind in 0..6 {
        let receipt = chain.send_call("alice", index_input::call(kind));
        assert!(receipt.has_error(SdkError::ImpureIndexFunction), "{kind}");
    }
    chain.send_call("alice", index_input::call(6)).unwrap();
}

#[test]
fn action_can_have_the_name_of_a_keyword() {
    let mut chain = TestChain::new();
    assert_eq!(chain.send_call("alice", r#move::call(3)).unwrap(), 3);
    let call = Call::<u8>::new("move").with_argument(&4_u8);
    assert_eq!(chain.send_call("alice", call).unwrap(), 4);
}

#[test]
fn only_a_row_that_ends_between_fields_gets_defaults() {
    fn store_row<V: Data>(chain: &mut TestChain, value: V) {
        chain.set_row(&Table::new("heroes"), &1_u32, &value);
    }
    let mut chain = TestChain::new();
    let create_hero = |luck, class| Hero {
        gold: 7,
        luck,
        class,
        title: None,
    };
    store_row(&mut chain, 7_u16);
    let expected = Some(create_hero(-2, Class::Mage));
    assert_eq!(chain.call_view(get_hero::call(1)).unwrap(), expected);
    assert_eq!(chain.get_row(&HEROES, &1), expected);
    store_row(&mut chain, (7_u16, 5_i16, Class::Knight));
    let expected = Some(create_hero(5, Class::Knight));
    assert_eq!(chain.call_view(get_hero::call(1)).unwrap(), expected);

    store_row(&mut chain, ());
    assert!((chain.call_view(get_hero::call(1))).has_error(SdkError::InvalidRow));
    store_row(&mut chain, (7_u16, 5_u8));
    assert!((chain.call_view(get_hero::call(1))).has_error(SdkError::InvalidRow));
    let call = Call::<Hero>::new("echo_hero").with_argument(&7_u16);
    assert!((chain.send_call("alice", call)).has_error(SdkError::InvalidArguments));
}

#[test]
fn action_does_not_replace_the_c_function_of_its_name() {
    let mut chain = TestChain::new();
    let results = [6, 7].map(|dividend| chain.send_call("alice", fmod::call(dividend, 3)).unwrap());
    assert_eq!(results, [false, true]);
}
