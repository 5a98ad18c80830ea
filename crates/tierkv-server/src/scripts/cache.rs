//! The script texts in a node's RAM.

use bytes::Bytes;
use hashlink::LinkedHashMap;
use tierkv_lua::ScriptDigest;
use tierkv_store::ETag;

/// The limit of each [`TextCache`].
const MAX_CACHE_BYTES: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Evicts the least recently used text.
#[derive(Default)]
pub(super) struct TextCache {
    texts: LinkedHashMap<ScriptDigest, Bytes>,
    size_bytes: usize,
}

impl TextCache {
    pub fn get_text(&mut self, digest: &ScriptDigest) -> Option<Bytes> {
        self.texts.to_back(digest).cloned()
    }

    pub fn insert_text(&mut self, digest: ScriptDigest, text: Bytes) {
        let size_bytes = text.len() + ENTRY_OVERHEAD_BYTES;
        if self.texts.insert(digest, text).is_none() {
            self.size_bytes += size_bytes;
        }
        while self.size_bytes > MAX_CACHE_BYTES
            && let Some((_, text)) = self.texts.pop_front()
        {
            self.size_bytes -= text.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

/// It has two parts, so that a client which generates its `EVAL` texts evicts no loaded script.
#[derive(Default)]
pub(super) struct ScriptCache {
    pub loaded: TextCache,
    pub evaluated: TextCache,
    pub flush_count: u64,
    /// `None` until it is read. It is absent from the bucket until the first flush.
    generation: Option<Option<ETag>>,
}

impl ScriptCache {
    pub fn has_generation(&self) -> bool {
        self.generation.is_some()
    }

    pub fn update_generation(&mut self, generation: Option<ETag>) {
        match (&self.generation, generation) {
            (None, generation) => self.generation = Some(generation),
            (Some(known), Some(etag)) if known.as_ref() != Some(&etag) => self.clear_scripts(etag),
            _ => {}
        }
    }

    pub fn clear_scripts(&mut self, generation: ETag) {
        let (generation, flush_count) = (Some(Some(generation)), self.flush_count + 1);
        *self = Self { generation, flush_count, ..Self::default() };
    }
}
