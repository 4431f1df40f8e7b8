# Submitting a deployment again after its rollback waited and failed

**Found by** a tester of the fix that [checks prepared deployments again](prepared-deployment-unchecked.md). No
release has it.

**Symptom.** `tx submit` printed the old receipt, waited 65 s and exited with 1, saying that the code was not active yet.

**Cause.** It recognized a repetition only by a failed check, and the rollback had restored the checked state.

**Fix.** For a deployment it first asks whether the transaction is already final, and then only reports its receipt.

**Cost.** One request.

**Test.** `repeated_submission_of_a_replaced_deployment_reports_its_receipt`.
