//! Buckets: files, per-key locks, and a sorted key index for listing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard, RwLock};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::error::{Result, S3Error};
use crate::layout::{allow_missing, get_object_path, scan_keys};
use crate::object_file::{Identity, ObjectFile, StagedObject, flip_bits};
use crate::request::Conditions;

const KEY_LOCK_COUNT: usize = 1024;
pub(crate) const VERSIONING_FILE: &str = ".versioning";
pub(crate) const LIFECYCLE_FILE: &str = ".lifecycle";

pub(crate) struct Bucket {
    pub name: String,
    pub directory: PathBuf,
    keys: RwLock<BTreeSet<Box<str>>>,
    /// A key's lock is held from the evaluation of a condition until the file and `keys` agree.
    key_locks: Vec<Mutex<()>>,
    hasher: RandomState,
    is_fsync_enabled: bool,
}

impl Bucket {
    fn open(root: &Path, name: &str, is_fsync_enabled: bool) -> io::Result<Self> {
        let directory = root.join(name);
        fs::create_dir_all(&directory)?;
        let mut keys = Vec::new();
        scan_keys(&directory, "", &mut keys)?;
        Ok(Self {
            name: name.to_owned(),
            directory,
            keys: RwLock::new(keys.into_iter().collect()),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            hasher: RandomState::new(),
            is_fsync_enabled,
        })
    }

    pub fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[self.hasher.hash_one(key) as usize % KEY_LOCK_COUNT].lock()
    }

    pub fn get_path(&self, key: &str) -> PathBuf {
        get_object_path(&self.directory, key)
    }

    pub fn open_object(&self, key: &str) -> io::Result<Option<ObjectFile>> {
        let _guard = self.lock_key(key);
        ObjectFile::open(&self.get_path(key))
    }

    /// Evaluates `conditions` and publishes `staged` as one atomic step.
    pub fn publish_object(
        &self,
        key: &str,
        staged: StagedObject,
        conditions: &Conditions,
    ) -> Result<Identity> {
        let path = self.get_path(key);
        self.sync_path(&staged.path)?;
        let _guard = self.lock_key(key);
        conditions.check_write(&path)?;
        // If a rename replaces a file, ext4 starts to write it, and the next replacement waits for
        // that. An exchange does not add the disk's latency. It fails if the object is new.
        if !self.is_fsync_enabled
            && renameat_with(CWD, &*staged.path, CWD, &path, RenameFlags::EXCHANGE).is_ok()
        {
            drop(staged.path);
        } else {
            staged.path.persist(&path).map_err(|error| error.error)?;
        }
        self.keys.write().insert(key.into());
        self.sync_directories(&path)?;
        Ok(staged.identity)
    }

    /// Returns whether the object existed.
    pub fn delete_object(&self, key: &str, conditions: &Conditions) -> Result<bool> {
        let path = self.get_path(key);
        let _guard = self.lock_key(key);
        conditions.check_write(&path)?;
        let was_present = allow_missing(fs::remove_file(&path))?.is_some();
        self.keys.write().remove(key);
        if was_present {
            self.sync_directories(&path)?;
        }
        Ok(was_present)
    }

    fn sync_path(&self, path: &Path) -> io::Result<()> {
        if self.is_fsync_enabled { File::open(path)?.sync_all() } else { Ok(()) }
    }

    /// Syncs the directories from the parent of `path` to the root, since any of them may be new.
    fn sync_directories(&self, path: &Path) -> io::Result<()> {
        let inside = path.ancestors().take_while(|path| path.starts_with(&self.directory));
        inside.filter_map(Path::parent).try_for_each(|directory| self.sync_path(directory))
    }

    pub fn corrupt_object(&self, key: &str, offset: u64) -> Result<()> {
        let path = self.get_path(key);
        let _guard = self.lock_key(key);
        let length = ObjectFile::open(&path)?.ok_or_else(S3Error::no_such_key)?.length;
        if offset >= length {
            let message = format!("offset {offset} is outside the object of {length} bytes");
            return Err(S3Error::invalid_argument(message));
        }
        Ok(flip_bits(&path, offset, 1)?)
    }

    pub fn find_next_key(&self, start: Bound<&str>) -> Option<String> {
        self.keys
            .read()
            .range::<str, _>((start, Bound::Unbounded))
            .next()
            .map(|key| key.to_string())
    }

    pub fn read_configuration(&self, file_name: &str) -> io::Result<Option<String>> {
        let _guard = self.lock_key(file_name);
        allow_missing(fs::read_to_string(self.directory.join(file_name)))
    }

    /// `None` removes the configuration.
    pub fn write_configuration(&self, file_name: &str, content: Option<&[u8]>) -> io::Result<()> {
        let (_guard, path) = (self.lock_key(file_name), self.directory.join(file_name));
        match content {
            Some(content) => fs::write(path, content),
            None => allow_missing(fs::remove_file(path)).map(drop),
        }
    }
}

/// All buckets in one directory, which is locked against a second process.
pub(crate) struct Buckets {
    root: PathBuf,
    buckets: RwLock<BTreeMap<String, Arc<Bucket>>>,
    is_fsync_enabled: bool,
    _lock: File,
}

impl Buckets {
    pub fn open(root: &Path, is_fsync_enabled: bool) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let lock = File::create(root.join(".lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another stand-in holds its lock"))?;
        let mut buckets = BTreeMap::new();
        for entry in fs::read_dir(root)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if is_valid_name(&name) && entry.file_type()?.is_dir() {
                let bucket = Bucket::open(root, &name, is_fsync_enabled)?;
                buckets.insert(name, Arc::new(bucket));
            }
        }
        Ok(Self { root: root.to_owned(), buckets: buckets.into(), is_fsync_enabled, _lock: lock })
    }

    pub fn get_or_create(&self, name: &str) -> Result<Arc<Bucket>> {
        if let Some(bucket) = self.buckets.read().get(name) {
            return Ok(bucket.clone());
        }
        if !is_valid_name(name) {
            let message = "a bucket name has 1 to 63 characters of a-z, 0-9, dot and hyphen, \
                           and starts with a letter or digit";
            return Err(S3Error::bad_request("InvalidBucketName", message));
        }
        let mut buckets = self.buckets.write();
        if !buckets.contains_key(name) {
            let bucket = Bucket::open(&self.root, name, self.is_fsync_enabled)?;
            buckets.insert(name.to_owned(), Arc::new(bucket));
        }
        Ok(buckets[name].clone())
    }

    pub fn list_names(&self) -> Vec<String> {
        self.buckets.read().keys().cloned().collect()
    }
}

fn is_valid_name(name: &str) -> bool {
    (1..=63).contains(&name.len())
        && !name.starts_with(['.', '-'])
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-'))
}
