# A shard machine believes a misplaced index file

Status: open

- **Found by:** a model testing disk faults.
- **Symptom:** An index file that has the intact content of another one goes unnoticed, so its bank executes differently and halts, although the second copy is unharmed. `shard remove` can move the wrong index back to the bank.
- **Cause:** Neither the manifest nor the page checksums depend on the file's identity.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0. It did not show in two runs of a development build of 0.5.0 on an overloaded machine, although that code is unchanged.
- **Lead:** Record each file's hash, and verify the version's sum in the background scan and in `move_keys_back`.
- **Test:** None, since the case `shard_believes_misplaced_run_file` does not fail reliably.
