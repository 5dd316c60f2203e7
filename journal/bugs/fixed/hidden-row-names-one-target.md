# A hidden row with two accounts named only the first

Status: fixed

A model testing the console in a browser found it in a preview. The reader stopped at a row's first excluded cell, and now reports each.

Test: `takes_or_reports_each_id_and_never_both`.
