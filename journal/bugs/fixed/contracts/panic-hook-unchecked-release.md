# Another Rust release could silently change which panics count as overflows

**Found by** the lead developer, by reading the [fix for dependencies' panics](dependency-panic-text.md).

**Symptom.** None was observed. With a changed `std`, a player's text could make a failure free, or an overflow could
be billed.

**Cause.** The panic hook reads a private struct of `std`, and the SDK built with any compiler on the `PATH`.

**Fix.** The SDK's build script refuses to build the hook with a release other than 1.95 or 1.96. No public interface
can replace the struct, and a build script cannot run WebAssembly to test the layout.

**Cost.** A contract with dependencies or `std` does not build with a later release until the SDK lists it, even if
the struct is unchanged.

**Test.** `panic_hook_does_not_build_with_an_unchecked_rust_release`.
