//! The payload of a peer link's frame, as each message type, and the conversion of its times.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_fuzz::write_seeds;
use tierkv_server::{check_link_payload, create_link_seeds};

fuzz_target!(init: write_seeds("peer_link", create_link_seeds()), |input: &[u8]| {
    check_link_payload(input);
});
