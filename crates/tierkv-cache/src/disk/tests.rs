use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use tierkv_runtime::Env;

use super::*;
use crate::CacheDirectory;

async fn check_file_behaviour(disk: Arc<dyn Disk>) {
    let _lock = disk.lock().await.unwrap();
    assert_eq!(disk.lock().await.err().unwrap().kind(), ErrorKind::WouldBlock);
    assert_eq!(disk.open_file("a").await.err().unwrap().kind(), ErrorKind::NotFound);
    let content: Vec<u8> = (0..200).flat_map(|page| [page; PAGE_BYTES]).collect();
    let file = disk.create_file("a").await.unwrap();
    file.write_pages(0, PageBuffer::from_padded(&content)).await.unwrap();
    disk.rename_file("a", "b").await.unwrap();
    assert!(disk.list_files().await.unwrap().contains(&("b".into(), content.len() as u64)));

    let file = disk.open_file("b").await.unwrap();
    disk.remove_file("b").await.unwrap();
    disk.remove_file("b").await.unwrap();
    disk.sync_directory().await.unwrap();
    // Cancelled reads, and more concurrent reads than a ring holds.
    (0..300).for_each(|_| drop(file.read_pages(0, 4).now_or_never()));
    let reads = try_join_all((0..2000).map(|index| file.read_pages(index % 200, 1))).await.unwrap();
    for (index, page) in reads.iter().enumerate() {
        assert_eq!(page[..], [(index % 200) as u8; PAGE_BYTES]);
    }
    assert_eq!(file.read_pages(199, 3).await.unwrap().len(), PAGE_BYTES);
    assert!(file.read_pages(500, 1).await.unwrap().is_empty());
}

#[tokio::test]
async fn all_disks_behave_alike() {
    check_file_behaviour(MemoryDisk::new(1)).await;
    for read_method in [ReadMethod::IoUring, ReadMethod::Aio, ReadMethod::Pread] {
        let directory = tempfile::tempdir().unwrap();
        check_file_behaviour(LocalDisk::new(directory.path(), read_method)).await;
    }
}

#[tokio::test]
async fn disk_id_survives_a_restart_but_not_a_copy() {
    let (env, root) = (Env::for_test(1), tempfile::tempdir().unwrap());
    let open = |name| {
        CacheDirectory::open(&env, LocalDisk::new(root.path().join(name), ReadMethod::default()))
    };
    let first = open("original").await.unwrap();
    let disk_id = first.get_disk_id();
    assert!(open("original").await.is_err());

    std::fs::create_dir(root.path().join("copy")).unwrap();
    std::fs::copy(root.path().join("original/lock"), root.path().join("copy/lock")).unwrap();
    assert_ne!(open("copy").await.unwrap().get_disk_id(), disk_id);

    drop(first);
    let second = open("original").await.unwrap();
    assert_eq!(second.get_disk_id(), disk_id);
    std::fs::remove_dir_all(root.path().join("original")).unwrap();
    assert_ne!(open("original").await.unwrap().get_disk_id(), disk_id);
}

#[tokio::test]
async fn existing_directory_becomes_private_unless_it_is_shared() {
    for (mode, expected_mode) in [(0o755, 0o700), (0o1777, 0o1777)] {
        let root = tempfile::tempdir().unwrap();
        std::fs::set_permissions(&root, std::fs::Permissions::from_mode(mode)).unwrap();
        LocalDisk::new(root.path(), ReadMethod::default()).lock().await.unwrap();
        assert_eq!(std::fs::metadata(&root).unwrap().permissions().mode() & 0o7777, expected_mode);
    }
}

#[tokio::test]
async fn directory_and_files_are_private() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("cache");
    let disk = LocalDisk::new(&path, ReadMethod::default());
    let directory = CacheDirectory::open(&Env::for_test(1), disk).await.unwrap();
    directory.write_state("head", b"state").await.unwrap();
    for path in [path.join("lock"), path.join("head.state"), path] {
        assert_eq!(std::fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
}

#[tokio::test]
async fn directory_that_cannot_be_locked_does_not_open() {
    let (env, disk) = (Env::for_test(7), MemoryDisk::new(1));
    disk.set_faults(DiskFaults { error_probability: 1.0, ..DiskFaults::default() });
    assert!(CacheDirectory::open(&env, disk).await.is_err());
}

#[tokio::test]
async fn state_survives_a_restart_and_damage_is_reported() {
    let (env, disk) = (Env::for_test(1), MemoryDisk::new(1));
    let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
    assert_eq!(directory.read_state("head").await.unwrap(), None);
    assert!(directory.write_state("../head", b"").await.is_err());
    directory.write_state("head", b"old").await.unwrap();
    directory.write_state("head", &[7; 9000]).await.unwrap();
    drop(directory);

    let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
    assert_eq!(directory.read_state("head").await.unwrap().unwrap(), vec![7; 9000]);
    let mut snapshot = disk.take_snapshot();
    snapshot.get_mut("head.state").unwrap()[5000] ^= 1;
    disk.restore_snapshot(snapshot);
    assert_eq!(directory.read_state("head").await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn file_past_the_open_file_limit_works_until_it_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let permits = Arc::new(tokio::sync::Semaphore::new(1));
    let disk =
        LocalDisk::with_descriptor_permits(directory.path().into(), ReadMethod::IoUring, permits);
    let _created = disk.create_file("a").await.unwrap();
    let open_file = disk.open_file("a").await.unwrap();
    let reopened_file = disk.open_file("a").await.unwrap();
    reopened_file.write_pages(0, PageBuffer::from_padded(b"old")).await.unwrap();
    assert!(reopened_file.read_pages(0, 1).await.unwrap().starts_with(b"old"));
    disk.create_file("a").await.unwrap();
    assert!(open_file.read_pages(0, 1).await.unwrap().starts_with(b"old"));
    assert!(reopened_file.read_pages(0, 1).await.is_err());
}

#[tokio::test]
async fn moved_directory_does_not_count_as_deleted() {
    let root = tempfile::tempdir().unwrap();
    let (path, moved_path) = (root.path().join("cache"), root.path().join("moved"));
    let disk = LocalDisk::new(&path, ReadMethod::Pread);
    let _lock = disk.lock().await.unwrap();
    std::fs::rename(&path, &moved_path).unwrap();
    assert_eq!(disk.sync_directory().await.unwrap_err().kind(), ErrorKind::Other);
    // An empty directory remains where a disk was unmounted.
    std::fs::create_dir(&path).unwrap();
    assert!(disk.sync_directory().await.is_err() && disk.list_files().await.is_err());
    std::fs::remove_dir_all(&moved_path).unwrap();
    disk.sync_directory().await.unwrap();
}

#[test]
fn location_depends_on_the_path_and_not_on_the_directory_existing() {
    let root = tempfile::tempdir().unwrap();
    let identify = |name| identify_location(&root.path().join(name)).unwrap();
    let location = identify("a/cache");
    std::fs::create_dir_all(root.path().join("a/cache")).unwrap();
    std::os::unix::fs::symlink("a", root.path().join("link")).unwrap();
    assert_eq!([identify("a/cache/"), identify("link/cache")], [location; 2]);
    assert_ne!(identify("b/cache"), location);
}

#[tokio::test]
async fn deleted_file_is_truncated_only_after_its_last_handle_closes() {
    const PAGE_COUNT: usize = 512;
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::new(directory.path(), ReadMethod::default());
    let mut observers = Vec::new();
    for name in ["open", "closed"] {
        let pages = PageBuffer::from_padded(&vec![7; PAGE_COUNT * PAGE_BYTES]);
        disk.create_file(name).await.unwrap().write_pages(0, pages).await.unwrap();
        observers.push(std::fs::File::open(directory.path().join(name)).unwrap());
    }
    let wait_for_truncation = async |observer: &std::fs::File| {
        while observer.metadata().unwrap().len() == (PAGE_COUNT * PAGE_BYTES) as u64 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let test = async {
        let file = disk.open_file("open").await.unwrap();
        disk.remove_file("open").await.unwrap();
        disk.remove_file("closed").await.unwrap();
        // Files are reclaimed in order, so the first one has been skipped by then.
        wait_for_truncation(&observers[1]).await;
        assert_eq!(file.read_pages(PAGE_COUNT as u64 - 1, 1).await.unwrap()[..], [7; PAGE_BYTES]);
        drop(file);
        wait_for_truncation(&observers[0]).await;
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), test).await.unwrap();
}

/// The kernel charges a read to the thread that passes it to the device, and only that thread can block.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn calling_thread_passes_no_read_to_a_device_without_recent_completions() {
    const READ_COUNT: u64 = 100;
    let get_read_bytes = |path| -> u64 {
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    let is_on_device = |path: &&str| {
        rustix::fs::statfs(*path).is_ok_and(|status| status.f_type != libc::TMPFS_MAGIC)
    };
    let parent = ["/var/tmp", env!("CARGO_MANIFEST_DIR")].into_iter().find(is_on_device);
    for read_method in [ReadMethod::IoUring, ReadMethod::Aio] {
        let directory =
            tempfile::tempdir_in(parent.expect("both directories are on tmpfs")).unwrap();
        let file = LocalDisk::new(directory.path(), read_method).create_file("a").await.unwrap();
        file.write_pages(0, PageBuffer::from_padded(b"page")).await.unwrap();
        let initial_bytes =
            ["/proc/thread-self/io", "/proc/self/io"].map(|path| (path, get_read_bytes(path)));
        for _ in 0..READ_COUNT {
            file.read_pages(0, 1).await.unwrap();
            tokio::time::sleep(submitter::MAX_EVIDENCE_AGE).await;
        }
        let [thread_page_count, process_page_count] =
            initial_bytes.map(|(path, bytes)| (get_read_bytes(path) - bytes) / PAGE_BYTES as u64);
        assert!(process_page_count >= READ_COUNT, "{read_method:?}: {process_page_count}");
        assert!(thread_page_count < READ_COUNT / 2, "{read_method:?}: {thread_page_count}");
    }
}
