//! The error type of this crate.

/// An invalid ABI, or a value that does not match its ABI.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AbiError {
    /// The module has no ABI section.
    #[error("the module has no `meterchain.abi` custom section")]
    MissingSection,
    /// The ABI itself is invalid.
    #[error("invalid ABI: {0}")]
    InvalidAbi(String),
    /// The ABI does not declare the requested action, table or event.
    #[error("unknown {kind} `{name}`; the ABI declares: {declared}")]
    UnknownItem {
        /// `action`, `view`, `table` or `event`.
        kind: &'static str,
        /// The requested name.
        name: String,
        /// The declared names, separated by commas.
        declared: String,
    },
    /// A JSON value does not match its type.
    #[error("{path}: expected {expected}, got {actual}")]
    InvalidValue {
        /// The location of the value, such as `args.items[2]`.
        path: String,
        /// A description of the accepted values.
        expected: String,
        /// The value, shortened.
        actual: String,
    },
    /// Bytes do not match their type.
    #[error("the bytes do not match the ABI: {0}")]
    InvalidBytes(String),
}

impl AbiError {
    pub(crate) fn from_mismatch(expected: impl Into<String>, actual: &impl ToString) -> Self {
        const MAX_CHARACTER_COUNT: usize = 80;
        Self::InvalidValue {
            path: String::new(),
            expected: expected.into(),
            actual: actual
                .to_string()
                .chars()
                .take(MAX_CHARACTER_COUNT)
                .collect(),
        }
    }

    pub(crate) fn prepend_path(mut self, segment: &str) -> Self {
        if let Self::InvalidValue { path, .. } = &mut self {
            path.insert_str(0, segment);
        }
        self
    }
}
