# Most workloads could never report an unsettled payment

Status: fixed

A model reading the history found that the rule needed 30 s with a quorum, while most workloads give up after 10 s. A stall of 26 s passed too.

A payment that was never told `overloaded` and had a quorum until its deadline is now a violation in every workload, and the least stall timeout is 10
s. The cluster tests have a deadline of 90 s, so they are unchanged. We have not run every workload under the stricter rule.

Test: `reports_a_missed_short_deadline_without_overload`.
