# A repeated recovery omitted the unchecked customers

**Found by** a model that recorded histories of recoveries during moves.

**Symptom.** `region recover` exited with 1 and `customers_unchecked`. Its repeat exited with 0 and an empty `unchecked_customers`, although nothing had checked them.

**Cause.** On a serving jurisdiction whose recovery is in the history, the command ran no search, and printed an empty result.

**Fix.** The history's entry has `unchecked_customer_count`. Unless that is 0, the repeat runs the search again. It quarantines nobody, since that would undo releases. The entry of an interrupted run is written before its search, so it has no count.

**Cost.** Each repeat after such a recovery takes a search. Like `transaction check`, one that runs more than 20 hours later can report complete transactions too.

**Test.** `UncheckedCustomersIT` failed without the fix.
