# Errors printed control characters, and the audit log omitted commands

**Found by** the independent test of permissions.

**Symptom.** An invalid value in an imported file could clear the operator's terminal. `check-index` had no audit line, and `backup start` and `set-stream-archive` did not say where all data would go.

**Cause.** Each report escaped its own keys, but errors were printed as the node had sent them. The audit log left out every location, because one can hold a secret.

**Fix.** `main` escapes the control characters of any error, except line feeds. The audit log has a location's URL, which `status` shows too, and the first step of `check-index`. A subject is cut at 2 KB.

**Tests.** `test_error_text_cannot_control_a_terminal` and `test_audit_log_names_the_key_of_each_change_despite_a_flood_of_denials`.

**Secrets in an object store's errors.** An error document can repeat the session token, also in hexadecimal, and the library prints the endpoint with its password.
An error now keeps only the document's code, message and request id, and has neither the user information of a URL nor the location's token (`test_error_has_neither_the_session_token_nor_the_password_of_the_endpoint`).
A token from the node's own credentials is not searched for, so it would still appear if a server put it into the message, or into a body that is not XML.
