# Bug 102: every unnumbered retry of a canceled transaction got 500

**Found by** the independent tests of the API and of transactions.

**Symptom.** After a lost `TransactionCanceledException`, every retry with the headers of Ruby or PHP got "a later try of the call has taken over".

**Cause.** An unnumbered try fences its whole call before it reports a cancellation. The fence held no reasons, so later tries could only be told that they were superseded.

**Fix.** The fence stores the reasons, and answers later tries with them (`Retained::Cancellation`). Reasons with more than 4 MB of items are not stored, and keep the old answer.

**Cost.** The reasons are logged, with the items that they return.

**Test.** `test_unnumbered_try_reports_a_cancellation_only_after_fencing_the_other_tries` required the 500. It now requires the same cancellation, and still that nothing applies.
