# A batch refuses both its approval and its rejection

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** Each refusal said that the other decision had won.
- **Cause:** The rejection was stored between the approval's note and its decision, and then took any note for an earlier one.
- **Fix:** At one console, each transaction looks for the other's record. Between two, a note overrules exactly the rejections whose anchors follow it.
- **Cost:** None.
- **Test:** `batch_refuses_both_approval_and_rejection.sh`, `discards_the_rejection_of_a_batch_whose_anchor_follows_the_approval`.
