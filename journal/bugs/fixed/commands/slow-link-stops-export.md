# `blocks export` never finished on a slow link

**Found by** a tester of external failures. At 3 Mbit/s, 16 concurrent downloads timed out together, again and
again.

**Cause.** The timeout of 20 seconds covered a whole response.

**Fix.** For blocks, snapshot parts and exported receipts it applies to the headers and to each part of the
body. Other requests keep a total timeout.

**Cost.** A node that sends a download very slowly is not replaced by another.

**Test.** `a_download_times_out_only_without_progress`.
