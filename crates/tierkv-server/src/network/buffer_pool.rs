//! The socket buffers that one thread is not using. A socket holds a buffer only while that has
//! content, and takes the one that was returned last, which is still in the CPU cache.

use std::cell::RefCell;

/// Buffers up to this capacity are pooled apart from larger ones.
pub(super) const SMALL_BUFFER_BYTES: usize = 16 * 1024;
const MAX_POOLED_BUFFER_BYTES: usize = 256 * 1024;
/// The limits of the small and of the large buffers: 2 MiB in all.
const MAX_BUFFER_COUNTS: [usize; 2] = [64, 4];

thread_local! {
    static POOLS: RefCell<[Vec<Vec<u8>>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

#[inline]
fn get_pool_index(capacity: usize) -> usize {
    usize::from(capacity > SMALL_BUFFER_BYTES)
}

/// Makes room for `byte_count` more bytes in `buffer`.
#[inline]
pub(super) fn reserve_buffer(buffer: &mut Vec<u8>, byte_count: usize) {
    let required_capacity = buffer.len() + byte_count;
    if required_capacity > buffer.capacity() {
        let pooled = POOLS.with_borrow_mut(|pools| pools[get_pool_index(required_capacity)].pop());
        let mut larger = pooled.unwrap_or_default();
        larger.reserve_exact(required_capacity.next_power_of_two());
        larger.extend_from_slice(buffer);
        release_buffer(buffer);
        *buffer = larger;
    }
}

/// Leaves `buffer` without content or capacity.
#[inline]
pub(super) fn release_buffer(buffer: &mut Vec<u8>) {
    let mut buffer = std::mem::take(buffer);
    let index = get_pool_index(buffer.capacity());
    POOLS.with_borrow_mut(|pools| {
        if (1..=MAX_POOLED_BUFFER_BYTES).contains(&buffer.capacity())
            && pools[index].len() < MAX_BUFFER_COUNTS[index]
        {
            buffer.clear();
            pools[index].push(buffer);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_keeps_the_content_and_a_reused_buffer_is_empty() {
        let (mut first, mut second) = (Vec::new(), Vec::new());
        reserve_buffer(&mut first, 5);
        first.extend_from_slice(b"first");
        let small_address = first.as_ptr();
        reserve_buffer(&mut first, SMALL_BUFFER_BYTES);
        assert_eq!(first, b"first");
        release_buffer(&mut first);
        reserve_buffer(&mut second, 5);
        assert_eq!((first.capacity(), second.len(), second.as_ptr()), (0, 0, small_address));
    }
}
