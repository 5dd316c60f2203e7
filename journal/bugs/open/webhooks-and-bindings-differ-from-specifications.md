# Webhooks and the Android binding differ from their specifications

Status: open

- **Found by:** a model comparing the code with specifications, and one testing the pages.
- **Symptom:**
  - Status 410 does not end a receiver's deliveries, 429, 502 and 504 do not slow the other events, and a new secret has no overlap with the old one.
  - On Android, the TLS verifier needs an initialization through JNI, which the library does not export, so a relay with a public certificate cannot be reached.
  - A checkout link with a trailing slash shows JSON with status 401.
- **Evidence:** The last was seen on 0.4.0, and the others were only read.
- **Lead:** Follow Standard Webhooks, export that initialization, and add the route.
- **Test:** None.
