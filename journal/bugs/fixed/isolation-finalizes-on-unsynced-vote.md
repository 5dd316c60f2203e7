# An isolated validator finalized blocks on its unsynced vote

Status: fixed

- **Found by:** a model reading the consensus library.
- **Symptom:** In the simulation, a bank whose log could not sync finalized five more blocks when it lost its peers. With a power loss and two faulty banks, such a block could be certified and then abandoned.
- **Cause:** The engine counts the own vote at once, so finalizations wait behind the log. The return to observing read the finalization from memory and skipped that wait.
- **Fix:** It waits for the log first. No cost on the payment path.
- **Test:** `finalizes_no_block_on_an_unsynced_vote_after_isolation` in the simulation.
