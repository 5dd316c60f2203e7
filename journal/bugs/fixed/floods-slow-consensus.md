# Floods of resolutions or certificates could slow consensus

Status: fixed

- **Found by:** models testing the execution rules and reading the consensus library.
- **Symptom:** One bank's resolutions raised the view timeout from 150 to 422 ms. The flood of certificates was not tried.
- **Cause:** Small groups of batches were decoded on the consensus threads, although a resolution validates seven keys. The engine reads certificates before votes, and their rate had no limit.
- **Fix:** Control batches are decoded on the blocking pool, and the engine gets at most 500 certificates per bank in 100 ms. The floods were not run again.
- **Test:** `groups_batches_by_worker_up_to_the_size_limit` and `limits_the_certificates_of_each_bank`.
