# `pay` once failed because three banks disagreed on a table

Status: open

A model recording requests under faults saw one `pay` end after 20 s with that cause. Two banks were down, two others had just returned across two
committee changes, and court orders were running. No bank was faulty.

The cause is unknown. It has no test, because we have not repeated it.
