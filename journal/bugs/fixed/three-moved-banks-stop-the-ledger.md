# Three banks that start on copies of their data stop the ledger

Status: not a bug

- **Found by:** a model reading the journal.
- **Report:** If three banks move `data/` to new disks at once and keep `consensus-identity`, the ledger stops until all seven operators run a restart.
- **Argument:** A copy can be any old backup, so it counts as a lost disk until the bank has caught up. Three at once exceed the two tolerated faults, and the promise for that case is to stop and never to fork. Voting from the copies instead would let three old backups and two faulty banks certify a second block. One or two banks move without any command, and more can by deleting the marker, as the recovery page says.
- **Not tested:** a file system whose inode numbers change at each mount. Every start would look like a copy there, so a power loss at all banks would need a restart if three used one.
- **Test:** The case `moved_data_of_three_banks` shows the stop, and that the restart loses nothing.
