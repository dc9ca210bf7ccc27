# A plain view read gets 72000 after faults

**Found by** `ClusterSimulationTest`, in 3 of 2,000 fresh seeds, once it no longer accepted `72000` for every statement. It is open, and has not been analysed.

**Symptom.** `SELECT * FROM product_sales` and `SELECT * FROM orders_by_price WHERE price = 4` failed because a partition "no longer has" their cut. No answer was wrong.

**Test.** None. Seeds 2100696, 2101349 and 2101676 replay it on commit 040e5047.
