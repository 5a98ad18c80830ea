//! The buffers that one worker's connections and sockets are not using. Each holds a buffer only while
//! that has content, and takes the one that was released last, which is still in the CPU cache.

use std::collections::VecDeque;

use parking_lot::Mutex;

/// Each size class has twice the capacity of the previous one.
const MIN_CLASS_BYTES: usize = 1 << 10;
const CLASS_COUNT: usize = 9;
const MAX_BYTES_PER_CLASS: usize = 256 << 10;

#[derive(Default)]
struct SizeClass {
    buffers: Vec<Vec<u8>>,
    /// It grows with each request that finds no buffer, so a class keeps no more than it has needed.
    max_count: usize,
}

#[derive(Default)]
pub(crate) struct BufferPool {
    classes: Mutex<[SizeClass; CLASS_COUNT]>,
}

/// Returns the largest class whose size is at most `capacity`.
#[inline]
fn find_class(capacity: usize) -> Option<usize> {
    let class = (capacity / MIN_CLASS_BYTES).checked_ilog2()? as usize;
    (class < CLASS_COUNT).then_some(class)
}

/// Frees most of the capacity of `queue` if it uses less than a quarter. The margin keeps the copies amortized.
#[inline]
pub(crate) fn shrink_sparse_queue<T>(queue: &mut VecDeque<T>) {
    const MIN_CAPACITY: usize = 64;
    if queue.capacity() > MIN_CAPACITY && queue.len() < queue.capacity() / 4 {
        queue.shrink_to(MIN_CAPACITY.max(2 * queue.len()));
    }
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
        let pooled = find_class(capacity).and_then(|class| self.take_buffer(class));
        let mut larger = pooled.unwrap_or_else(|| Vec::with_capacity(capacity));
        larger.extend_from_slice(buffer);
        self.release_buffer(buffer);
        *buffer = larger;
    }

    fn take_buffer(&self, class: usize) -> Option<Vec<u8>> {
        let SizeClass { buffers, max_count } = &mut self.classes.lock()[class];
        if buffers.is_empty() {
            *max_count = (*max_count + 1).min(MAX_BYTES_PER_CLASS / (MIN_CLASS_BYTES << class));
        }
        buffers.pop()
    }

    /// Leaves `buffer` without content or capacity.
    #[inline]
    pub fn release_buffer(&self, buffer: &mut Vec<u8>) {
        let mut buffer = std::mem::take(buffer);
        if let Some(class) = find_class(buffer.capacity()) {
            let SizeClass { buffers, max_count } = &mut self.classes.lock()[class];
            if buffers.len() < *max_count {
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
    fn pool_keeps_only_needed_buffers_and_a_bounded_size() {
        let pool = BufferPool::default();
        let count_pooled_bytes = || -> usize {
            pool.classes.lock().iter().flat_map(|class| &class.buffers).map(Vec::capacity).sum()
        };
        pool.release_buffer(&mut Vec::with_capacity(MIN_CLASS_BYTES));
        assert_eq!(count_pooled_bytes(), 0);
        for exponent in 0..21 {
            let mut buffers = vec![Vec::new(); 300];
            buffers.iter_mut().for_each(|buffer| pool.reserve_bytes(buffer, 1 << exponent));
            buffers.iter_mut().for_each(|buffer| pool.release_buffer(buffer));
        }
        assert_eq!(count_pooled_bytes(), CLASS_COUNT * MAX_BYTES_PER_CLASS);
    }
}
