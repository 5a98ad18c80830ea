//! The errors of the cluster layer.

use tierkv_store::StoreError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    #[error(
        "node ID {node_id} is registered at {address}, and that node did not shut down cleanly; use \
         another ID or, if that node is certainly dead, run `tierkv node forget {node_id} --exited`"
    )]
    DuplicateNodeId { node_id: String, address: String },
    #[error("node {node_id} is running at {address}; stop it first")]
    NodeIsRunning { node_id: String, address: String },
    #[error(
        "the current or a former process of these nodes may still run: {}; for each node whose \
         processes have certainly all ended, run `tierkv node forget NODE_ID --keep-cache --exited`",
        .0.join(", ")
    )]
    NodesMayRun(Vec<String>),
    #[error(
        "node {node_id} may serve cached reads for an unknown time, because {cause}; once every machine \
         that ran it is off or rebooted, repeat this command with `--exited`"
    )]
    UnprovenExit { node_id: String, cause: &'static str },
    #[error("cannot read the known manifest numbers from the cache directory: {0}")]
    RollbackGuard(String),
    #[error("no node with ID {0} is registered")]
    UnknownNode(String),
    #[error("another process has registered node ID {0}")]
    Superseded(String),
    #[error("an operator ran `tierkv node forget` for this node, {0}")]
    Forgotten(String),
    #[error(
        "the registration of node {0} was lost and not restored within outage_read_limit, so an \
         operator may have forgotten this process"
    )]
    RegistrationLost(String),
    #[error(
        "the store no longer holds this node's cluster; its prefix was deleted or initialized again"
    )]
    ClusterDeleted,
    #[error("the cluster record has changed: {0}")]
    RefusedByRecord(String),
    #[error("the registration of node {node_id} is unusable: {reason}")]
    Registration { node_id: String, reason: String },
    #[error(
        "node {0} found registrations lost, so erasure waits through it for the cache directories of \
         unregistered nodes. Destroy every cache directory that no registered node uses, run `tierkv node \
         forget {0} --former-caches`, and repeat this command; `--keep-cache` unblocks only takeovers and repair"
    )]
    UnregisteredCaches(String),
    #[error(
        "node {0} answers no ping, and has registered no former cache directory or process; start it, \
         and repeat this command"
    )]
    NotReplaced(String),
    #[error("no other node can take over this node's namespaces")]
    NoSuccessor,
    #[error("{remaining_count} namespaces are not handed over yet; the drain continues")]
    DrainTimeout { remaining_count: usize },
    #[error("cannot open a peer socket: {0}")]
    Socket(String),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The reason why a read must not be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmError {
    /// Route the request again.
    #[error("this node no longer owns the namespace")]
    NotOwner,
    #[error("neither the witnesses nor the object store confirmed ownership in time")]
    Unavailable,
}
