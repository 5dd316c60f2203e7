#!/usr/bin/env bash
# A restart also loses a balance order, so the seizure that follows it fails and is entered again.
# Expected: the lost lift waits for that seizure.
LOSES_BALANCE_ORDER=1 exec "$(dirname "$0")/lost_lift_overtakes_lost_seizure.sh"
