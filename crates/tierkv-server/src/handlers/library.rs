//! The behaviours of client libraries on which replies depend. See `journal/client-retries.md`.

use tierkv_commands::CommandId;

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

    /// Returns whether it loses the order of the commands that it resends after `TRYAGAIN`.
    pub fn reorders_retries(self) -> bool {
        matches!(self, Self::Glide | Self::IoRedis)
    }

    /// Returns whether it can send one pipeline's commands on a key to different nodes. GLIDE sends each
    /// command for a crashed node to a random other node.
    #[inline]
    pub fn splits_pipelines(self) -> bool {
        self == Self::Glide || self.splits_pipelines_in_any_move() || self.splits_only_after_crash()
    }

    /// Returns whether it takes a lost connection behind a redirect to split a pipeline.
    pub fn splits_only_after_crash(self) -> bool {
        self == Self::IoRedis
    }

    /// Returns whether another thread can update its slot map between two commands of a pipeline.
    pub fn splits_pipelines_in_any_move(self) -> bool {
        self == Self::RedisPy
    }

    /// Returns whether it resends a pipeline's redirected commands one at a time, in their order.
    pub fn resends_in_order(self) -> bool {
        self == Self::RedisPy
    }

    /// Returns whether a pipeline's first attempt can reach several nodes that all redirect it.
    pub fn splits_among_random_nodes(self) -> bool {
        self == Self::Glide
    }

    /// Returns whether it does not know the key of `command`, so that a redirect shows no split pipeline.
    pub fn sends_to_any_node(self, command: CommandId) -> bool {
        self == Self::IoRedis
            && matches!(command, CommandId::Erase | CommandId::Import | CommandId::Once)
    }

    /// Returns whether each call has a connection to itself until all of its replies have arrived.
    pub fn awaits_pipelines(self) -> bool {
        self == Self::RedisPy
    }

    /// Returns whether it forgets a node that closes its connection, until a redirect names that node.
    pub fn needs_redirect_to_reconnect(self) -> bool {
        self == Self::IoRedis
    }

    /// Returns whether it uses no slot at all while `CLUSTER INFO` reports `cluster_state:fail`.
    pub fn needs_cluster_state_ok(self) -> bool {
        self == Self::IoRedis
    }
}
