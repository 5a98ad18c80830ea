//! The behaviours of client libraries on which replies depend. See `journal/client-retries.md`.

/// The library that a connection named in `CLIENT SETINFO LIB-NAME`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Library {
    #[default]
    Unnamed,
    Glide,
    IoRedis,
    NodeRedis,
    RedisPy,
    Other,
}

impl Library {
    pub fn from_name(name: &str) -> Self {
        // A framework appends its own name in parentheses.
        match name.split('(').next().unwrap_or_default() {
            "" => Self::Unnamed,
            "ioredis" | "iovalkey" => Self::IoRedis,
            "node-redis" => Self::NodeRedis,
            "redis-py" => Self::RedisPy,
            name if name.starts_with("Glide") => Self::Glide,
            _ => Self::Other,
        }
    }

    /// Some releases of go-redis ask for notifications, and then take one for a command's reply.
    pub fn parses_notifications(self) -> bool {
        self == Self::NodeRedis
    }

    /// Returns whether it is known to close the connection of a command that has timed out.
    pub fn closes_after_timeout(self) -> bool {
        self == Self::RedisPy
    }

    /// Returns whether its close ends only the sending half of the socket, which still acknowledges replies.
    pub fn closes_only_output(self) -> bool {
        self == Self::IoRedis
    }

    /// Returns whether it uses no slot at all while `CLUSTER INFO` reports `cluster_state:fail`.
    pub fn needs_cluster_state_ok(self) -> bool {
        self == Self::IoRedis
    }
}
