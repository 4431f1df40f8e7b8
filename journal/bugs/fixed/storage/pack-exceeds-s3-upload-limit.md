# A pack above 5 GiB could not be uploaded to S3

**Found by** a tester, by reading the code. It takes 128 blocks of more than 40 MiB.

**Cause.** Every object was one request.

**Fix.** An object above 64 MiB is uploaded in parts of 16 MiB. The limit is low so that tests reach it; no pack
of 5 GiB was tried.

**Cost.** A killed node leaves an incomplete upload, which a lifecycle rule of the bucket can remove.

**Test.** `the_size_of_an_s3_request_does_not_grow_with_the_object`,
`a_large_object_is_uploaded_to_s3_in_parts`.
