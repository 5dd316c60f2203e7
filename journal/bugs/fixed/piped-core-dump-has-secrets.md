# A piped core dump could contain secrets

Status: fixed

A model reviewing the cryptography noted that Linux ignores the core size limit for a piped `core_pattern`, and that only `ceremony run` cleared its
dumpable flag. Every command now does. The cost is that only a privileged user can attach a debugger or a profiler.

Test: `disables_piped_core_dumps_in_every_command`.
