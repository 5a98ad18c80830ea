//! Kills a node at a chosen store request, as seen by the relay between them.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreRequest {
    LogUpload,
    TableUpload,
    /// A manifest PUT with no table upload since the namespace's previous one.
    CommitSwap,
    /// The first manifest PUT of a namespace after one of its tables was uploaded.
    TableSwap,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    /// The request never reaches the store.
    BeforeRequest,
    /// The store applies the request after the node has died.
    InFlight,
    /// The store has applied the request, and the node gets no reply.
    BeforeReply,
    AfterReply,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CrashPoint(pub StoreRequest, pub Moment);

impl CrashPoint {
    pub fn list_all() -> Vec<Self> {
        use {Moment::*, StoreRequest::*};
        let moments = [BeforeRequest, InFlight, BeforeReply, AfterReply];
        let requests = [LogUpload, TableUpload, CommitSwap, TableSwap, Delete];
        requests
            .into_iter()
            .flat_map(|request| moments.map(|moment| Self(request, moment)))
            .collect()
    }
}

#[derive(Default)]
pub struct CrashTrigger {
    armed: Mutex<Option<(CrashPoint, Pid)>>,
    namespaces_with_new_tables: Mutex<BTreeSet<String>>,
}

/// A request that a relay has forwarded.
pub struct ObservedRequest {
    kind: StoreRequest,
    namespace: String,
}

impl CrashTrigger {
    pub fn arm(&self, point: CrashPoint, process: Pid) {
        *self.armed.lock() = Some((point, process));
    }

    pub fn is_armed(&self) -> bool {
        self.armed.lock().is_some()
    }

    /// Returns whether the trigger was still armed.
    pub fn disarm(&self) -> bool {
        self.armed.lock().take().is_some()
    }

    /// Classifies the first bytes of an HTTP request.
    pub fn classify_request(&self, bytes: &[u8]) -> Option<ObservedRequest> {
        let line = std::str::from_utf8(bytes.split(|&byte| byte == b'\r').next()?).ok()?;
        let (method, path) = line.strip_suffix(" HTTP/1.1")?.split_once(' ')?;
        let mut components = path.rsplit('/').skip(1);
        let (directory, parent) = (components.next()?, components.next().unwrap_or_default());
        // The namespace's directories differ only in their first character.
        let namespace = parent.get(1..).unwrap_or_default().to_owned();
        let kind = match (method, directory) {
            ("PUT", "log") => StoreRequest::LogUpload,
            ("PUT", "table") => StoreRequest::TableUpload,
            ("PUT", "manifest") if self.namespaces_with_new_tables.lock().remove(&namespace) => {
                StoreRequest::TableSwap
            }
            ("PUT", "manifest") => StoreRequest::CommitSwap,
            ("DELETE", _) => StoreRequest::Delete,
            ("POST", _) if path.contains("?delete") => StoreRequest::Delete,
            _ => return None,
        };
        Some(ObservedRequest { kind, namespace })
    }

    /// Kills the node if this is the armed point, and returns whether it did.
    pub fn reach_moment(&self, request: Option<&ObservedRequest>, moment: Moment) -> bool {
        let Some(request) = request else { return false };
        if (request.kind, moment) == (StoreRequest::TableUpload, Moment::BeforeReply) {
            self.namespaces_with_new_tables.lock().insert(request.namespace.clone());
        }
        // The lock is held during the kill, so that the process cannot be reaped and its ID reused meanwhile.
        let mut armed = self.armed.lock();
        let reached = armed.take_if(|(point, _)| *point == CrashPoint(request.kind, moment));
        reached.is_some_and(|(_, process)| kill_process(process, Signal::KILL).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_swap_of_the_same_namespace_follows_a_table_upload() {
        let trigger = CrashTrigger::default();
        let classify = |line: &str| {
            trigger.classify_request(format!("{line} HTTP/1.1\r\nhost: x\r\n").as_bytes())
        };
        trigger.reach_moment(classify("PUT /b/p/a00012/table/1").as_ref(), Moment::BeforeReply);
        let kinds = [
            "PUT /b/p/n00011/manifest/0",
            "PUT /b/p/n00012/manifest/0",
            "PUT /b/p/n00012/manifest/1",
            "POST /b?delete",
        ]
        .map(|line| classify(line).unwrap().kind);
        assert_eq!(
            kinds,
            [
                StoreRequest::CommitSwap,
                StoreRequest::TableSwap,
                StoreRequest::CommitSwap,
                StoreRequest::Delete
            ]
        );
        assert!(classify("GET /b/p/a00012/table/1").is_none());
    }
}
