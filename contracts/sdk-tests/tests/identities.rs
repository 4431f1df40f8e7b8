//! Which closures identify an index by their text.

use std::ops::Deref;

use meterchain_sdk::KeyPart;
use meterchain_sdk::abi::{IndexIdentity, MODULE_IDENTITY_PLACEHOLDER, Type};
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

/// Its encoding can change without a change of its ABI type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(u8);

impl Data for Rank {
    const TYPE: Type = u8::TYPE;

    fn encode(&self, output: &mut Vec<u8>) {
        (!self.0).encode(output);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        u8::decode(input).map(|byte| Self(!byte))
    }
}

impl KeyPart for Rank {}

#[test]
fn row_with_hand_written_encoding_has_the_identity_of_its_module() {
    #[derive(Data)]
    enum Title {
        Ranked(Rank),
    }

    #[derive(Data)]
    enum Badge {
        Ranked { rank: Rank },
    }

    let identities = [
        get_identity!(Rank, u8: |_, rank| rank.0),
        get_identity!((Option<Rank>, u8), u8: |_, row| row.1),
        get_identity!((Vec<Rank>, u8), u8: |_, row| row.1),
        get_identity!(([Rank; 2], u8), u8: |_, row| row.1),
        get_identity!((BTreeMap<Rank, u8>, u8), u8: |_, row| row.1),
        get_identity!((Title, u8), u8: |_, row| row.1),
        get_identity!((Badge, u8), u8: |_, row| row.1),
    ];
    assert_eq!(identities, [MODULE_IDENTITY_PLACEHOLDER; _]);
}

#[test]
fn row_of_derived_and_sdk_types_keeps_its_identity() {
    #[derive(Data)]
    enum Item {
        Potion(u32, Option<bool>),
        Sword { owners: Vec<Name> },
    }

    type Row = (BTreeMap<i8, [Item; 2]>, (), Name, [u8; 4], bool, String);
    let identity = get_identity!(Row, (Name, [u8; 4], bool, String):
        |_, row| (row.2, row.3, row.4, row.5.clone()));
    assert_ne!(identity, MODULE_IDENTITY_PLACEHOLDER);
    let identity = get_identity!(String, String: |_, name| name.clone());
    assert_ne!(identity, MODULE_IDENTITY_PLACEHOLDER);
}

#[test]
fn key_with_a_type_of_the_contract_has_the_identity_of_its_module() {
    #[derive(Data)]
    struct Class {
        id: u8,
    }

    impl Clone for Class {
        fn clone(&self) -> Self {
            Self { id: self.id / 2 }
        }
    }

    impl KeyPart for Class {}

    #[table]
    const BY_LEVEL: Index<(u8, Rank), u8, u8> = Index::new("by_level", |_, level| *level);
    #[table]
    const LEVELS: IndexedTable<(u8, Rank), u8> = IndexedTable::new("levels", &[&BY_LEVEL]);

    let identities = [
        get_identity!(Class, Class: |_, class| class.clone()),
        get_identity!((u8, Class), (u8, Class): |_, row| (row.0, row.1.clone())),
        get_identity!(Class, u8: |_, class| class.clone().id),
        get_identity!(Class, u8: |_, class| (class.clone()).id),
        get_identity!(Class, u8: |_, class| (class.clone(), class.id).0.id),
        LEVELS.list_index_declarations::<1>()[0].identity,
    ];
    assert_eq!(identities, [MODULE_IDENTITY_PLACEHOLDER; _]);
}

#[test]
fn another_method_called_clone_has_the_identity_of_its_module() {
    #[derive(Data)]
    struct Guild {
        id: u8,
    }

    impl Guild {
        #[allow(clippy::should_implement_trait)]
        fn clone(&self) -> u8 {
            self.id / 2
        }
    }

    let identity = get_identity!((Guild, u8), u8: |_, row| row.0.clone());
    assert_eq!(identity, MODULE_IDENTITY_PLACEHOLDER);
}
