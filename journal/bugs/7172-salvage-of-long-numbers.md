# Bug 172: one item with many long numbers failed a whole salvage

**Found by** the independent test of the operator's tools. An item with 191,250 numbers such as `1e120` ended the salvage with status 413.

**Cause.** Numbers are written without an exponent, so the item's JSON exceeded the 16 MB of a request.

**Fix.** If an item's JSON exceeds 1 MB, the salvage sends its numbers with exponents.

**Cost.** Such an item is parsed once more.

**Test.** `test_item_with_many_long_numbers_keeps_its_values_and_fits_a_request`.
