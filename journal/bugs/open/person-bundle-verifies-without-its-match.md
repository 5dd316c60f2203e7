# The bundle of a search for a person verifies without its match

Status: open

- **Found by:** a model testing evidence.
- **Symptom:** Whoever carries the bundle can cut out the answers of two banks. Both verifiers then call it valid, with no account found, and say that those banks have given no valid answer.
- **Cause:** `PersonBundle::verify` accepts any five answers, and nobody signs their set.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0.
- **Lead:** Have the collecting console sign the list of answering banks.
- **Test:** `tests/cases/person_bundle_verifies_without_its_match.sh`, expected to fail.
