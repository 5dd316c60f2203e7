# A refill ended without the segments' proofs

Status: fixed

- **Found by:** a model reading the refill.
- **Symptom:** After a copy of an archive that lacked objects under `proofs/`, the refill ended and the validator became ready. A new store cannot restore a segment without its proof, and the scan can take months to add it.
- **Cause:** The refill looked up only each segment's object. The repair of a segment also skips its proof while an adjacent segment with a node of the path is missing.
- **Fix:** The refill reads the proof of each segment that it finds, and writes it again if it is missing, unreadable or fails its checksum. It ends with a pass that finds all. A store with a gap does not wait for that, since the gap can hide a path. The scan still finds a false proof with a valid checksum.
- **Cost:** One more request per segment and pass, and one more pass if only proofs were missing.
- **Test:** `refills_missing_and_truncated_proofs`, which failed without the fix.
