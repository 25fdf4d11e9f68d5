# Errors printed control characters, and the audit log omitted commands

**Found by** the independent test of permissions.

**Symptom.** An invalid value in an imported file could clear the operator's terminal. `check-index` had no audit line, and `backup start` and `set-stream-archive` did not say where all data would go.

**Cause.** Each report escaped its own keys, but errors were printed as the node had sent them. The audit log left out every location, because one can hold a secret.

**Fix.** `main` escapes the control characters of any error, except line feeds. The audit log has a location's URL, which `status` shows too, and the first step of `check-index`. A subject is cut at 2 KB.

**Tests.** `test_error_text_cannot_control_a_terminal` and `test_audit_log_names_the_key_of_each_change_despite_a_flood_of_denials`.

**Secrets in an object store's errors.** An error document can repeat the session token, also in hexadecimal, and the library prints the endpoint with its password.
An error now keeps only the document's code, message and request id, and has neither the user information of a URL nor the location's token (`test_error_has_neither_the_session_token_nor_the_password_of_the_endpoint`).

A token from the node's own credentials still appeared if a server put it into the message, or into a body that is not XML. The library fetches and renews that token, so the code that formats the error never knew it.
The HTTP client now takes the token from each request's header, and removes it from the body of an error before the library sees that. It removes every part of at least 8 bytes, because a server can truncate the token or escape its `/` and `+`.
It reads about 64 KB of such a body at most. A token that a server encodes as a whole, such as in hexadecimal, is not recognized in a message. The test is `test_error_has_no_part_of_the_session_token_of_the_node`.
