# A part's values came under another part's first station numbers

**Found by** reading, by the model that made [the earlier fix](first-labels-were-not-compared.md).

**How it showed.** One part wrote the stations 7, 8 and 9 along the dimension `n`. Another wrote values whose index `station` was 9, 8 and 7. Both were committed.

**Cause.** A part told only of its writes to arrays that are named after their dimension.

**Fix.** It also tells of new cells in any other array of a group that has one number or word for each index. Those spans are compared only with what parts assume, and are not logged.

**Cost.** Most such arrays hold data, so a part lists their cells only if its own values go by them, or if there are at most 1,024 and it is a ticket, rank 0 or the committing call. That takes up to 10 KB for each array, and no request.
Where another part goes by cells that are not listed, the commit is refused, and says to commit the labels first. It was not timed.

**Test.** `test_first_labels_of_another_name_are_compared_between_parts` in `tests/python/datasets/test_needless_refusals.py`.
