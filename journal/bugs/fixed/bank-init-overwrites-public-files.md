# `bank init` overwrote restored files, and accepted an empty name

Status: fixed

A model testing the operator's procedures ran it in a directory whose public files were restored and whose keys were not. The command now checks the
name and those files before it writes anything.

Test: `initializes_an_empty_volume_but_no_restored_directory`.
