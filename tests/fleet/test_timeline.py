import unittest

from timeline import (
    compute_quantile_ms,
    find_longest_period,
    find_recovery_seconds,
    find_served_second,
    format_recovery,
)


def build_entry(bucket_index, answered_count=1000, failed_count=0):
    latency_counts = [0] * bucket_index + [answered_count]
    return {"answered_count": answered_count, "failed_count": failed_count, "latency_counts": latency_counts}


class TimelineTest(unittest.TestCase):
    def test_quantile_is_upper_bound_of_its_bucket(self):
        entry = {"answered_count": 100, "latency_counts": [50, 0, 0, 0, 49, 0, 0, 0, 1]}
        self.assertEqual([compute_quantile_ms(entry, quantile) for quantile in (0.5, 0.99, 1)], [1, 2, 4])

    def test_recovery_must_last_and_have_few_failures(self):
        fast, slow, failing = build_entry(4), build_entry(12), build_entry(4, failed_count=50)
        self.assertEqual(find_recovery_seconds([fast] * 3, [slow, fast, slow, failing] + [fast] * 5), 4)
        self.assertIsNone(find_recovery_seconds([fast] * 3, [slow] + [fast] * 4))

    def test_failures_before_the_fault_do_not_count_as_recovered(self):
        fast, failing = build_entry(4), build_entry(4, failed_count=50)
        self.assertIsNone(find_recovery_seconds([failing] * 3, [failing] * 5))
        self.assertIn("no healthy baseline", format_recovery([failing] * 3, [fast] * 5))
        self.assertEqual(format_recovery([fast] * 3, [fast] * 5), "recovery_seconds=0")

    def test_rate_must_be_served_until_the_end(self):
        served, stalled = build_entry(4), build_entry(4, answered_count=0)
        self.assertEqual(find_served_second([served] * 6 + [stalled] + [served] * 5, 1000), 7)
        self.assertIsNone(find_served_second([served] * 9 + [stalled], 1000))

    def test_period_without_an_end_lasts_until_the_end_of_the_step(self):
        samples = [{"second": second, "is_hot": second in (1, 2, 5)} for second in range(6)]
        self.assertEqual([find_longest_period(samples, end, lambda sample: sample["is_hot"]) for end in (6, 9)], [2, 4])
