//! The instructions behind `ifma`. Tests also compile that module on `emulation::avx512`.

pub use std::arch::x86_64::*;

pub fn has_ifma() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

#[target_feature(enable = "avx512ifma")]
pub fn run_with_ifma<R>(function: impl FnOnce() -> R) -> R {
    function()
}
