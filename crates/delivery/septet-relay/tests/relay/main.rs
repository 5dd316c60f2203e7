//! Clients, relays and gateways on loopback sockets. A router that echoes requests stands for the banks and the hosts.

mod costs;
mod failover;
mod forwarding;
mod keys;
mod network;
