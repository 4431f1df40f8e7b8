//! Several calls in one test transaction, and the key and the sponsor of later ones.

use std::string::String;
use std::vec::Vec;

use super::protocol::LeadingCall;
use crate::{Call, Data, Name};

/// A tuple of 2 to 8 pairs of a contract's name and a [`Call`], for [`TestChain::send_calls`](super::TestChain::send_calls).
pub trait CallList {
    /// The tuple of the calls' return values.
    type ReturnValues: Data;

    #[doc(hidden)]
    fn into_calls(self) -> Vec<LeadingCall>;
}

macro_rules! implement_call_list {
    ($($value:ident $index:tt),+) => {
        impl<$($value: Data),+> CallList for ($((&str, Call<$value>),)+) {
            type ReturnValues = ($($value,)+);

            fn into_calls(self) -> Vec<LeadingCall> {
                std::vec![$(LeadingCall {
                    contract: Name::new(self.$index.0),
                    action: self.$index.1.action.into(),
                    args: self.$index.1.arguments,
                }),+]
            }
        }
    };
}

implement_call_list!(A 0, B 1);
implement_call_list!(A 0, B 1, C 2);
implement_call_list!(A 0, B 1, C 2, D 3);
implement_call_list!(A 0, B 1, C 2, D 3, E 4);
implement_call_list!(A 0, B 1, C 2, D 3, E 4, F 5);
implement_call_list!(A 0, B 1, C 2, D 3, E 4, F 5, G 6);
implement_call_list!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);

/// The key that signs a test transaction.
#[derive(Data, Clone, Debug, Default, PartialEq, Eq)]
pub enum SigningKey {
    /// A full Ed25519 key.
    #[default]
    Full,
    /// A full passkey, whose verification adds fuel and needs a higher `max_cpu_us`.
    Passkey,
    /// A session key for these entries, each `contract` or `contract:action`.
    Session(Vec<String>),
}

impl SigningKey {
    /// Returns a session key for `entries`.
    pub fn session(entries: &[&str]) -> Self {
        Self::Session(entries.iter().copied().map(String::from).collect())
    }
}
