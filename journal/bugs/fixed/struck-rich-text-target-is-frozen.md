# A struck-through account was frozen

Status: fixed

A model testing court orders struck one account through inside its cell's text, and another by a conditional format. Both were frozen.

Only the font of the cell's style was read.

The reader now scans the runs of shared and inline strings. A file does not store whether a conditional rule applies, and we did not want to evaluate
formulas, so every cell under a rule that can strike or reformat it is reported with that cause. Rules that only color a cell change nothing. The cost
is one more pass over the shared strings.

Test: `reports_items_that_a_run_or_a_rule_strikes_through`.
