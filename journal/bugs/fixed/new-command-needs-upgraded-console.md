# This version's `order propose` fails at a console of 0.2.0

Status: not a bug

A model testing the upgrade ran the new command against a console that had not restarted. Without `--served` it sends no time, which 0.2.0 requires, and nothing is stored.

Old commands work with the new console, which is the order of an upgrade. Only the console knows a repeated order's first time of service, so a default in the command would
make repetitions fail. The changelog states the order.
