# `cpu_exceeded` replaced an overflow, which was then charged

**Found by** a review of the promises.

**Symptom.** An overflow whose meter passed `max_cpu_us` at the exit wrote the usage window.

**Cause.** The exit safepoint replaced any result.

**Fix.** Protocol version 4 caps the meter of an overflow at `max_cpu_us`.

**Cost.** A protocol version, and up to 100,000 more unpaid fuel, within the rejections' share.

**Test.** `cpu_exceeded_at_the_exit_does_not_replace_an_overflow`.
