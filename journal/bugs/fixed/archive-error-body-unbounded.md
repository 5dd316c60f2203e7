# An S3 error response of any size was buffered and logged

Status: fixed

Found by a model testing the archive and the store, on running banks. `object_store` collects an error's body whole and puts it in
the message, so a body of 256 MiB took the validator to 1,145 MiB.

The HTTP client now cuts such a body at 1 KiB, and a successful one at 4 MiB unless a requested range bounds it. Test:
`stops_reading_a_large_error_response`.
