# Bug 62: repeating a token did not renew it

**Found by** the independent test of the API.

**Symptom.** A transaction that the application repeated with its token every 65 s applied again after 650 s.

**Cause.** Only a possible retry renewed the token, and a repetition by the application is the first attempt of a new call.

**Fix.** Every hit with the same digest renews it.

**Cost.** One logged record for each repetition.

**Test.** `test_each_call_with_a_token_renews_it`. `test_token_lasts_ten_minutes_across_migration_and_then_reports_expiry` now counts the expiry from its repetition.
