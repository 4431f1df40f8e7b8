//! Finds out at compile time whether an expression that only selects fields can run a contract's
//! own code. The macros apply the probes to concrete types, where name resolution picks the answer.

use core::marker::PhantomData;
use core::ops::Deref;

use crate::Key;

/// Tells whether `T` implements `Deref`. If it does, the inherent constant hides that of [`WithoutDeref`].
pub struct DerefProbe<T>(PhantomData<T>);

impl<T: Deref> DerefProbe<T> {
    pub const IS_DEREF: bool = true;
}

/// The fallback of [`DerefProbe`].
pub trait WithoutDeref {
    const IS_DEREF: bool = false;
}

impl<T> WithoutDeref for DerefProbe<T> {}

/// `(&receiver).__probe_clone()` returns this with the key type that `receiver.clone()` would copy.
pub struct ClonedKey<K>(PhantomData<K>);

/// The result of that probe for any other receiver.
pub struct ClonedOther;

/// A result of that probe.
pub trait CloneReceiver {
    /// Whether the receiver's `clone` can be the contract's own method.
    const HAS_CONTRACT_CODE: bool = true;
}

impl CloneReceiver for ClonedOther {}

impl<K: Key> CloneReceiver for ClonedKey<K> {
    const HAS_CONTRACT_CODE: bool = K::HAS_CONTRACT_TYPE;
}

/// The probe for a key.
pub trait KeyProbe: Sized {
    fn __probe_clone(&self) -> ClonedKey<Self> {
        ClonedKey(PhantomData)
    }
}

impl<K: Key> KeyProbe for K {}

/// The probe for a reference to a key.
pub trait KeyReferenceProbe<K> {
    fn __probe_clone(&self) -> ClonedKey<K> {
        ClonedKey(PhantomData)
    }
}

impl<K: Key> KeyReferenceProbe<K> for &K {}

/// The fallback, which method resolution tries last because it borrows mutably.
pub trait OtherProbe {
    fn __probe_clone(&mut self) -> ClonedOther {
        ClonedOther
    }
}

impl<T: ?Sized> OtherProbe for &T {}
