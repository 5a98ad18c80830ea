# A resumed TLS session accepted an expired client certificate

- ID: 0.3/clients3-9
- State: fixed
- Found by: an independent model tester
- Test: `tls_resumes_no_session_that_has_a_client_certificate` in `crates/tierkv-server/tests/server/network.rs`

## Symptom

A client connected, and resumed that session after its certificate had expired. The node ran its commands, with TLS 1.2 and 1.3.

## Cause

A resumed handshake has no certificate, so the verifier does not run.

## Fix

With `tls_client_ca`, a node stores no session and sends no ticket. The peer port already sent none. An open connection still outlasts its certificate.

## Cost

With client certificates, each connection needs a full handshake. On TLS 1.3, a client without `TCP_NODELAY` got its first reply after 50 ms instead of 10, presumably because no ticket acknowledges its handshake.
