# The sign-up service and `contract serve` forwarded requests without their URL's credentials

**Found by** a tester of access control. `/game` and the API got 401.

**Cause.** The proxy used the form of the URL that is meant for messages.

**Fix.** It sets `Authorization` on requests and health checks.

**Cost.** Whoever reaches the service uses the node with those credentials.

**Test.** `web/tests/sign-up.test.ts`, "the service forwards requests with the credentials of its --url".
