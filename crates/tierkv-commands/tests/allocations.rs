//! The read path allocates nothing once its buffers have grown, and a change to a large value little.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tierkv_commands::{
    Keyspace, MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter, RequestLimits, RequestParser,
    execute, execute_read, resolve_command,
};

thread_local! {
    static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: the caller's guarantees are those that `System` requires.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get() + layout.size());
        // SAFETY: `pointer` came from `System` with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Runs `command`, followed by `template` for each of `numbers`, which replaces `#`.
fn run_write(
    keyspace: &mut MemoryKeyspace,
    command: &str,
    template: &str,
    numbers: impl Iterator<Item = usize>,
) {
    let operands =
        String::from_iter(numbers.map(|number| template.replace('#', &number.to_string())));
    let (write, mut output) =
        (OwnedArguments::from_iter(format!("{command}{operands}").split(' ')), Vec::new());
    let mut writer = ReplyWriter::new(&mut output, Protocol::Resp3);
    assert!(execute(resolve_command(write.view()).unwrap(), write.view(), keyspace, &mut writer));
}

fn get_live_bytes() -> isize {
    ALLOCATED_BYTES.get() as isize - FREED_BYTES.get() as isize
}

#[test]
fn large_values_share_their_pages_and_account_for_them() {
    for (add, template, remove, removal_template) in [
        ("ZADD k", " # member-#", "ZREM k", " member-#"),
        ("SADD k", " member-#", "SREM k", " member-#"),
        ("HSET k", " field-# #", "HDEL k", " field-#"),
        ("RPUSH k", " element-#", "LTRIM k 0 9999", ""),
    ] {
        let (mut keyspace, start_bytes) = (MemoryKeyspace::new(1), get_live_bytes());
        let get_checked_value = |keyspace: &mut MemoryKeyspace| {
            let value = keyspace.get(b"k").unwrap().view().get_paged_value().unwrap().clone();
            let live_bytes = (get_live_bytes() - start_bytes) as usize;
            assert!((live_bytes..live_bytes * 3 / 2).contains(&value.get_memory_bytes()), "{add}");
            assert!(live_bytes < 4 * value.get_encoded_length(), "{add}");
            value
        };
        run_write(&mut keyspace, add, template, 0..50_000);
        run_write(&mut keyspace, add, template, 50_000..60_000);
        run_write(&mut keyspace, add, template, 60_000..100_000);
        let (old_value, allocated_bytes) =
            (get_checked_value(&mut keyspace), ALLOCATED_BYTES.get());
        run_write(&mut keyspace, add, template, 100_000..100_001);
        assert!(ALLOCATED_BYTES.get() - allocated_bytes < 16 << 10, "{add}");

        let exclusive_bytes = old_value.get_exclusive_bytes(&get_checked_value(&mut keyspace));
        let live_bytes = get_live_bytes();
        drop(old_value);
        assert!(
            (live_bytes - get_live_bytes()..16 << 10).contains(&(exclusive_bytes as isize)),
            "{add}"
        );

        run_write(
            &mut keyspace,
            remove,
            removal_template,
            (0..100_000).filter(|number| number % 10 > 0),
        );
        get_checked_value(&mut keyspace);
    }
}

#[test]
fn repeated_reads_do_not_allocate() {
    let large_write =
        (0..1000).fold("ZADD k".into(), |text: String, score| format!("{text} {score}.5 m{score}"));
    for (write, read, expected) in [
        ("ZADD k 1 a 2 b", "ZCOUNT k (1 +inf\r\n", ":1\r\n"),
        ("ZADD k 1.5 a", "ZRANGE k 0 -1 WITHSCORES\r\n", "*1\r\n*2\r\n$1\r\na\r\n,1.5\r\n"),
        (&large_write, "ZSCORE k m7\r\n", ",7.5\r\n"),
        (&large_write, "ZRANGE k 9 10 BYSCORE\r\n", "*1\r\n$2\r\nm9\r\n"),
        ("SADD k a", "SMEMBERS k\r\n", "~1\r\n$1\r\na\r\n"),
        ("RPUSH k a b", "LRANGE k 1 1\r\n", "*1\r\n$1\r\nb\r\n"),
        ("SET k v", "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", "$1\r\nv\r\n"),
        (
            "HSET k f v",
            "*4\r\n$5\r\nHMGET\r\n$1\r\nk\r\n$1\r\nf\r\n$1\r\ng\r\n",
            "*2\r\n$1\r\nv\r\n_\r\n",
        ),
    ] {
        let (mut keyspace, mut output) = (MemoryKeyspace::new(1), Vec::new());
        run_write(&mut keyspace, write, "", 0..0);
        let record = keyspace.get(b"k").unwrap();
        let (mut parser, mut input) =
            (RequestParser::new(RequestLimits::DEFAULT), read.as_bytes().to_vec());
        let [first_count, second_count] = [(); 2].map(|()| {
            let start_count = ALLOCATION_COUNT.get();
            output.clear();
            let frame = parser.parse(&mut input).unwrap().unwrap();
            let arguments = parser.get_arguments(frame, &input);
            let mut writer = ReplyWriter::new(&mut output, Protocol::Resp3);
            execute_read(
                resolve_command(arguments).unwrap(),
                arguments,
                &[Some(record.view())],
                1,
                &mut writer,
            );
            parser.release_frames();
            ALLOCATION_COUNT.get() - start_count
        });
        assert_eq!((first_count > 0, second_count, &output[..]), (true, 0, expected.as_bytes()));
    }
}
