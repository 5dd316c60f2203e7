//! A wallet's verified access to banks, relays and mailbox hosts.
