//! Which closures identify an index by their text.

use std::ops::Deref;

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
    ($key:ty: $($function:tt)*) => { get_identity!(Hero, $key: $($function)*) };
    ($row:ty, $key:ty: $($function:tt)*) => {{
        #[table]
        const INDEX: Index<(u8, u8), $row, $key> = Index::new("index", $($function)*);
        #[table]
        const HEROES: IndexedTable<(u8, u8), $row> = IndexedTable::new("heroes", &[&INDEX]);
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

#[test]
fn field_that_deref_can_select_has_the_identity_of_its_module() {
    #[derive(Data)]
    struct Pet {
        owner: Hero,
    }

    #[derive(Data)]
    enum Versioned {
        V1(Hero),
    }

    #[derive(Data)]
    struct Stable {
        pets: (u8, Pet),
    }

    impl Deref for Pet {
        type Target = Hero;

        fn deref(&self) -> &Hero {
            &self.owner
        }
    }

    impl Deref for Versioned {
        type Target = Hero;

        fn deref(&self) -> &Hero {
            let Self::V1(hero) = self;
            hero
        }
    }

    let identities = [
        get_identity!(Pet, u8: |_, pet| pet.level),
        get_identity!(Versioned, u8: |_, hero| hero.level),
        get_identity!(Stable, u8: |_, stable| stable.pets.1.level),
    ];
    assert_eq!(identities, [MODULE_IDENTITY_PLACEHOLDER; _]);
}
