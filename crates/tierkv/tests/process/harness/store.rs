//! The object store of a test, and direct access to its objects.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use tempfile::TempDir;
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, S3Config};
use tierkv_store::{Condition, Priority, PutOutcome, Store, StoreConfig, StoreError};
use tierkv_testkit::launcher::{
    ACCESS_KEY, Launcher, SECRET_KEY, create_minio_command, create_stand_in_command,
};
use tierkv_testkit::ports::PortAllocator;
use tokio::runtime::Runtime;

use super::{BINARY, Process, create_command, wait_until};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StoreKind {
    StandIn,
    Minio,
    /// Three stand-ins behind a router.
    Router,
}

impl StoreKind {
    pub fn read_from_environment() -> Self {
        match std::env::var("TIERKV_TEST_STORE").as_deref() {
            Err(_) | Ok("s3sim") => Self::StandIn,
            Ok("minio") => Self::Minio,
            Ok(other) => panic!("TIERKV_TEST_STORE is {other:?}; expected s3sim or minio"),
        }
    }
}

pub struct ObjectStore {
    pub launcher: Launcher,
    store: Store,
    runtime: Runtime,
    _process: Process,
    _shards: Vec<tierkv_s3sim::Server>,
    _directory: TempDir,
    _ports: PortAllocator,
}

impl ObjectStore {
    pub fn start(kind: StoreKind) -> Self {
        Self::start_with_url(kind, "s3://bucket/cluster")
    }

    pub fn start_with_url(kind: StoreKind, url: &str) -> Self {
        let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::new(None));
        let (address, data_directory) =
            (ports.allocate_address().unwrap(), directory.path().join("data"));
        std::fs::create_dir_all(data_directory.join("bucket")).unwrap();
        let launcher =
            Launcher { store_url: url.into(), ..Launcher::new(BINARY, "bucket", address) };
        let mut command = create_stand_in_command(&launcher.binary, address, &data_directory);
        if kind == StoreKind::Minio {
            command = create_minio_command(address, directory.path());
        }
        let mut shards = Vec::new();
        if kind == StoreKind::Router {
            command = create_command();
            command.args(["s3sim-router", "--listen", &address.to_string()]);
            for name in ["a", "b", "c"] {
                let args = tierkv_s3sim::Args::for_directory(directory.path().join(name));
                let shard = tierkv_s3sim::Server::start(&args).unwrap();
                command.args(["--shards", &shard.get_address().to_string()]);
                shards.push(shard);
            }
        }
        let process = Process::spawn_logged(command, &directory.path().join("store.log")).unwrap();

        let config = S3Config::new(&launcher.store_url, Some(&launcher.endpoint)).unwrap();
        let config = config.with_static_credentials(ACCESS_KEY, SECRET_KEY);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let store = runtime.block_on(async {
            let backend = Arc::new(S3Backend::connect(config).await.unwrap());
            let list =
                || tierkv_store::Backend::list(&*backend, "", &tierkv_store::ListStart::FirstKey);
            tokio::task::block_in_place(|| {
                wait_until("the store answers", || runtime.handle().block_on(list()).is_ok())
            });
            Store::new(Env::for_current_runtime(), backend, StoreConfig::default())
        });
        Self {
            launcher,
            store,
            runtime,
            _process: process,
            _shards: shards,
            _directory: directory,
            _ports: ports,
        }
    }

    /// Returns a `tierkv` command with `arguments` and the flags that name this store.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        self.launcher.create_command(arguments)
    }

    /// Returns the keys that contain `text`, relative to the cluster's prefix.
    pub fn list_keys(&self, text: &str) -> Vec<String> {
        let entries = self.runtime.block_on(self.store.list_all("", Priority::Commit)).unwrap();
        entries.into_iter().map(|entry| entry.key).filter(|key| key.contains(text)).collect()
    }

    pub fn read_object(&self, key: &str) -> Option<Bytes> {
        match self.runtime.block_on(self.store.get_object(key, Priority::Commit)) {
            Err(StoreError::NotFound { .. }) => None,
            result => Some(result.unwrap().bytes),
        }
    }

    pub fn read_all_objects(&self) -> BTreeMap<String, Bytes> {
        let keys = self.list_keys("").into_iter();
        keys.filter_map(|key| Some((key.clone(), self.read_object(&key)?))).collect()
    }

    pub fn write_object(&self, key: &str, bytes: Bytes) {
        let outcome = self.runtime.block_on(self.store.put_once(key, bytes, Condition::None));
        assert!(matches!(outcome, PutOutcome::Stored { .. }), "cannot write {key}");
    }

    pub fn delete_object(&self, key: &str) {
        assert_eq!(self.runtime.block_on(self.store.delete(&[key.to_owned()])).unwrap(), [key]);
    }

    /// Makes the store hold exactly `objects`.
    pub fn restore_objects(&self, objects: &BTreeMap<String, Bytes>) {
        for key in self.list_keys("").iter().filter(|key| !objects.contains_key(*key)) {
            self.delete_object(key);
        }
        objects.iter().for_each(|(key, bytes)| self.write_object(key, bytes.clone()));
    }

    /// Replaces the stand-in's fault rules.
    pub fn set_faults(&self, rules: serde_json::Value) {
        let request = ureq::put(format!("{}/_sim/faults", self.launcher.endpoint));
        request.config().proxy(None).build().send(rules.to_string()).unwrap();
    }
}
