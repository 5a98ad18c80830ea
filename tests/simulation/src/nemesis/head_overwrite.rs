//! An outside write that replaces a head manifest.

use tierkv_format::id::get_manifest_key;
use tierkv_runtime::instrument::record_probe;

use super::Injection;

impl Injection {
    /// Kills every node and removes its disk, so that only the bucket shows the last commit, and
    /// then replaces one head with no bytes, with a damaged copy or with the object's last version.
    pub(super) async fn overwrite_head(&mut self) {
        let world = self.world.clone();
        let indexes = 0..world.machines.len();
        if !self.active.lock().busy_nodes.is_empty() {
            return;
        }
        self.active.lock().busy_nodes.extend(indexes.clone());
        for index in indexes.clone() {
            world.kill_node(index);
            world.replace_disk(index);
        }
        world.wait_until("delayed writes", || world.backend.get_pending_write_count() == 0).await;
        let namespace = self.random.draw(0..world.parameters.namespace_count);
        let sequence = world.monitor.list_heads()[usize::from(namespace)].sequence;
        let read_object = |key: &str| {
            world.backend.read_object(key).expect("a manifest object is never deleted").bytes
        };
        let streams = world.monitor.list_used_streams();
        let (key, earlier_version) = if !streams.is_empty() && self.random.draw_flag(0.5) {
            let (stream, sequence) = self.random.choose(&streams);
            let other_object = read_object(&stream.get_manifest_key(sequence + 1));
            (
                stream.get_manifest_key(sequence),
                world.monitor.rewind_stream_head(stream, &other_object),
            )
        } else {
            let other_object = read_object(&get_manifest_key(namespace, sequence + 1));
            (
                get_manifest_key(namespace, sequence),
                world.monitor.rewind_head(namespace, &other_object),
            )
        };
        if let Some(earlier_version) = earlier_version {
            record_probe("fault.overwritten_head");
            tracing::info!(key, "overwritten");
            let mut damaged = read_object(&key).to_vec();
            let offset = self.random.draw(0..damaged.len());
            damaged[offset] ^= 1;
            let bytes = self.random.choose(&[Vec::new(), damaged, earlier_version.to_vec()]);
            world.backend.write_object(&key, bytes);
        }
        indexes.for_each(|index| drop(world.start_node(index)));
        self.active.lock().busy_nodes.clear();
    }
}
