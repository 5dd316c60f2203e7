# `bank init` refused an empty volume at `secrets/`

Status: fixed

A model testing the operator's procedures mounted one, as the guide advises. The command tested for the directory, and now tests for key files.

Test: `initializes_an_empty_volume_but_no_restored_directory`.
