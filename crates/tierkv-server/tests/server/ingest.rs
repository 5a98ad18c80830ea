//! The error codes of `TIERKV INGEST`.

use tierkv_server::ServerConfig;

use crate::harness::start_single_node;

#[tokio::test(start_paused = true)]
async fn started_step_is_indeterminate_and_expired_step_is_refused() {
    let node = start_single_node(ServerConfig::default()).await;
    node.cut_off_store();
    let steps = [
        ("TIERKV INGEST BEGIN 0 1 0", "-INDETERMINATE"),
        ("TIERKV INGEST BEGIN 1 1 0", "-UNAVAILABLE a write did not start within write_timeout"),
    ];
    node.connect().check_pipeline(&steps).await;
}
