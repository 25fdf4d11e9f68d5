# The limits of calls and tokens

## Problem

Six known issues about calls had expected-failure tests that no server could ever pass. In each, a node has the same input in two executions, and must serve the first.
They are limits of the protocol, and none is fixed. Each test now checks the remedy.

| Limit | The execution that must be served | The execution that looks the same | Remedy, and its test |
| --- | --- | --- | --- |
| [127](../bugs/7127-retry-without-identity.md) | An application increments a counter twice; or a retry arrives whose first attempt was lost. | One increment is retried without an id; or a retry arrives after its record has expired. | A condition or a token: `test_retry_after_the_lifetime_of_its_record_applies_once_with_a_condition_or_a_token` |
| [2](../bugs/7002-second-call-passes-for-a-retry.md) | A response is lost, and attempt 2 follows. | A forked process repeats the id and the body, and its attempt 1 is lost. | The application's own token: `test_second_call_with_one_id_and_its_own_token_applies_although_its_first_try_is_lost` |
| [1](../bugs/7001-resent-request-applies-twice.md) | A gateway without a quorum, or without the key, refuses attempt 1. | That request is a proxy's copy, and its original applied through another node. | No resending proxy, or a repetition with a token: `test_token_reveals_the_commit_after_a_copy_of_its_first_try_failed_without_a_quorum` |
| [3](../bugs/7003-timed-out-write-applies-after-a-read.md) | A request is sent now. | It was sent before a read or a cancellation, and a proxy held it. | A condition that a later write makes false: `test_write_that_a_proxy_delays_is_excluded_by_its_condition`. Or a token: `test_token_reveals_the_commit_of_a_call_that_a_proxy_delayed_past_a_cancellation` |
| [267](../bugs/7267-early-unknown-outcome.md) | A possible retry is shed, and must free its connection. | It is a copy whose original still runs. | Wait 6 s: `test_original_of_a_shed_copy_does_not_apply_after_its_lifetime` |
| [284](../bugs/7284-restarts-extend-a-token.md) | The nodes restart at once with clocks 11 minutes ahead, and a client repeats its trade. | The nodes were down for 11 minutes, and a client reuses the token for an equal trade. | A new token for each transaction: `test_time_without_a_leader_does_not_count_towards_the_lifetime_of_a_token` |

## Options that were not built

- **500 for every shed write** would end limit 1. No client would then ever learn that nothing was applied, and SDKs back off far less for a 500 than for throttling.
- **Refusing an old `X-Amz-Date`** would bound limit 3, but would make writes depend on the clients' clocks to within seconds.
- **An SDK plugin that signs a call id and a first time** helps no unmodified client. A transaction of one item with a new token already applies at most once.

Bug 4 was on this list and has left it. Its two executions also look the same, but one answer, 500 with the cause, is true and useful in both.
