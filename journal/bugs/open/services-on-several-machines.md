# Relays and hosts on several machines have two faults

Status: open

- **Found by:** a model comparing the code with its libraries.
- **Symptom:**
  - The connection timeout of 4 s is divided among a name's addresses, so with 16 machines a wallet with a round trip of over 250 ms never connects.
  - PostgreSQL empties the unlogged table `requests` in a crash or a failover. For a minute, a relay can then replay an owner's long poll at the host's other machines.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Give each address its own timeout, and log that table.
- **Test:** None.
