//! The buffers that one worker's connections and sockets are not using. Each holds a buffer only while
//! that has content, and takes the one that was released last, which is still in the CPU cache.

use parking_lot::Mutex;

/// Each size class has twice the capacity of the previous one.
const MIN_CLASS_BYTES: usize = 1 << 10;
const CLASS_COUNT: usize = 9;
const MAX_BYTES_PER_CLASS: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct BufferPool {
    classes: Mutex<[Vec<Vec<u8>>; CLASS_COUNT]>,
}

/// Returns the largest class whose size is at most `capacity`.
#[inline]
fn find_class(capacity: usize) -> Option<usize> {
    let class = (capacity / MIN_CLASS_BYTES).checked_ilog2()? as usize;
    (class < CLASS_COUNT).then_some(class)
}

impl BufferPool {
    /// Makes room for `byte_count` more bytes in `buffer`.
    #[inline]
    pub fn reserve_bytes(&self, buffer: &mut Vec<u8>, byte_count: usize) {
        if byte_count > buffer.capacity() - buffer.len() {
            self.replace_buffer(buffer, buffer.len() + byte_count);
        }
    }

    fn replace_buffer(&self, buffer: &mut Vec<u8>, min_capacity: usize) {
        let capacity = min_capacity.next_power_of_two().max(MIN_CLASS_BYTES);
        let pooled = find_class(capacity).and_then(|class| self.classes.lock()[class].pop());
        let mut larger = pooled.unwrap_or_else(|| Vec::with_capacity(capacity));
        larger.extend_from_slice(buffer);
        self.release_buffer(buffer);
        *buffer = larger;
    }

    /// Leaves `buffer` without content or capacity.
    #[inline]
    pub fn release_buffer(&self, buffer: &mut Vec<u8>) {
        let mut buffer = std::mem::take(buffer);
        if let Some(class) = find_class(buffer.capacity()) {
            let buffers = &mut self.classes.lock()[class];
            if buffers.len() * (MIN_CLASS_BYTES << class) < MAX_BYTES_PER_CLASS {
                buffer.clear();
                buffers.push(buffer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_keeps_the_content_and_a_reused_buffer_is_empty() {
        let (pool, mut first, mut second) = (BufferPool::default(), Vec::new(), Vec::new());
        pool.reserve_bytes(&mut first, 5);
        first.extend_from_slice(b"first");
        let small_address = first.as_ptr();
        pool.reserve_bytes(&mut first, MIN_CLASS_BYTES);
        assert_eq!(first, b"first");
        pool.release_buffer(&mut first);
        pool.reserve_bytes(&mut second, 5);
        assert_eq!((first.capacity(), second.len(), second.as_ptr()), (0, 0, small_address));
    }

    #[test]
    fn pool_keeps_a_bounded_size() {
        let pool = BufferPool::default();
        for capacity in (0..22).flat_map(|exponent| [1 << exponent; 300]) {
            pool.release_buffer(&mut Vec::with_capacity(capacity));
        }
        let pooled_bytes: usize = pool.classes.lock().iter().flatten().map(Vec::capacity).sum();
        assert_eq!(pooled_bytes, CLASS_COUNT * MAX_BYTES_PER_CLASS);
    }
}
