//! Which closures identify an index by their text.

use meterchain_sdk::abi::{IndexIdentity, MODULE_IDENTITY_PLACEHOLDER};
use meterchain_sdk::prelude::*;

const OFFSET: u8 = 1;

#[derive(Data)]
struct Hero {
    level: u8,
    guild: String,
    stats: (u8, (u8, u8)),
}

fn compute_rank(_: &(u8, u8), hero: &Hero) -> u8 {
    hero.level
}

macro_rules! get_identity {
    ($key:ty: $($function:tt)*) => {{
        #[table]
        const INDEX: Index<(u8, u8), Hero, $key> = Index::new("index", $($function)*);
        #[table]
        const HEROES: IndexedTable<(u8, u8), Hero> = IndexedTable::new("heroes", &[&INDEX]);
        HEROES.list_index_declarations::<1>()[0].identity
    }};
}

#[test]
fn each_selection_of_fields_has_its_own_identity() {
    let identities: [&IndexIdentity; _] = [
        MODULE_IDENTITY_PLACEHOLDER,
        get_identity!(u8: |_, hero| hero.level),
        get_identity!(u8: |_, hero| hero.stats.1.0),
        get_identity!(u8: |_, hero| hero.stats.1.1,),
        get_identity!(u8: |(first, _), _| *first),
        get_identity!(u8: |(_, first), _| *first),
        get_identity!((String, u8): |key, hero| { (hero.guild.clone(), key.1) }),
    ];
    let distinct = std::collections::BTreeSet::from(identities);
    assert_eq!(distinct.len(), identities.len());
    assert_eq!(identities[1], get_identity!(u8: |_, hero| hero .level,));
}

#[test]
fn any_other_function_has_the_identity_of_its_module() {
    let identities = [
        get_identity!(u8: compute_rank),
        get_identity!(u8: |key, hero| compute_rank(key, hero)),
        get_identity!(u8: |_, _| OFFSET),
        get_identity!((u8, u8): |_, hero| (hero.level, OFFSET)),
        get_identity!(u8: |_, hero| hero.level.isqrt()),
        get_identity!(u8: |_, hero| hero.level * hero.stats.0),
        get_identity!(u8: |_, hero| hero.level | hero.stats.0),
        get_identity!(u8: |_, hero| !hero.level),
        get_identity!(String: |_, hero| format!("{}", hero.level)),
    ];
    assert_eq!(identities, [MODULE_IDENTITY_PLACEHOLDER; _]);
}
