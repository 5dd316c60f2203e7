# A worker without `parameters/` downloaded its key every second

Status: fixed

A model testing the operator's procedures deleted the directory at a running bank. Each write failed, and each failure began another download of 12
MB. The worker now creates the directory, and repeats only the write.

Test: `tests/cases/lost_parameters_directory_downloads_forever.sh`.
