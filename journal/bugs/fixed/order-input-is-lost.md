# Previewed input and typed reasons were lost

Status: fixed

A model testing the pages restarted the console after a preview, and the input was gone, although the guide promises two hours. A
reason that was being typed was lost when the session ended.

Previews were only in memory. The form's input is now also in the encrypted content database, within the same limits, and the
maker previews it again after a restart. The background refresh no longer leaves a page with edited text. The cost: each preview
writes its files to disk, and expired input is deleted only at the next preview.

Tests: `test_input_survives_restart` and `test_typed_reason_survives_end_of_session` (tests/browser).
