//! Lets the cache misses of independent lookups overlap.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the CPU cache, and does not wait for it.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset).wrapping_sub(misalignment));
    }
}

/// Starts loading the cache line of `address`, which does not have to be valid.
#[inline(always)]
#[expect(
    unsafe_code,
    reason = "the standard library has no stable prefetch hint"
)]
pub fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults and has no effect that a program can observe.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0)
    };
    #[cfg(target_arch = "aarch64")]
    // SAFETY: As above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) address, options(nostack, readonly, preserves_flags))
    };
}
