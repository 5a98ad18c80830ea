//! One set of S3 behavior tests, run against both the stand-in and MinIO.

mod common;

use std::io::Read;

use common::*;
use sha2::Digest;

macro_rules! test_both_servers {
    ($($name:ident),* $(,)?) => {
        mod stand_in {
            $(#[test]
            fn $name() {
                super::$name(&super::StandIn::start().client);
            })*
        }
        mod minio {
            $(#[test]
            #[ignore = "needs minio on PATH"]
            fn $name() {
                super::$name(&super::Minio::start().client);
            })*
        }
    };
}

test_both_servers!(
    objects_round_trip,
    ranges_are_clamped_to_the_object,
    conditions_are_enforced,
    racing_conditional_writes_have_one_winner,
    declared_digests_are_verified_and_returned,
    aws_chunked_bodies_are_decoded,
    interrupted_upload_is_discarded,
    listing_is_sorted_and_paged,
    bulk_deletion_reports_each_key,
    multipart_upload_is_atomic,
    versioning_status_is_reported,
);

fn objects_round_trip(client: &Client) {
    client.get("a").assert_error(404, "NoSuchKey");
    for length in [0, 1, 1 << 20, (3 << 20) + 17] {
        let bytes = generate_bytes(length);
        assert_eq!(client.put("a", &bytes).get_etag(), compute_etag(&bytes));
        let reply = client.get("a");
        assert!(reply.body == bytes && reply.get_etag() == compute_etag(&bytes));
        let head = client.send("HEAD", "/bucket/a", &[], b"");
        assert_eq!(head.get_header("content-length").unwrap(), length.to_string());
        httpdate::parse_http_date(head.get_header("last-modified").unwrap()).unwrap();
    }
    client.send("DELETE", "/bucket", &[], b"").assert_error(409, "BucketNotEmpty");
    for _ in 0..2 {
        assert_eq!(client.send("DELETE", "/bucket/a", &[], b"").status, 204);
        assert_eq!(client.send("HEAD", "/bucket/a", &[], b"").status, 404);
    }
}

fn ranges_are_clamped_to_the_object(client: &Client) {
    client.put("a", b"0123456789");
    for (range, content_range, expected) in [
        ("bytes=2-4", "bytes 2-4/10", "234"),
        ("bytes=7-", "bytes 7-9/10", "789"),
        ("bytes=8-100", "bytes 8-9/10", "89"),
        ("bytes=-3", "bytes 7-9/10", "789"),
        ("bytes=-30", "bytes 0-9/10", "0123456789"),
    ] {
        let reply = client.get_with("a", &[("range", range)]);
        assert_eq!((reply.status, reply.get_header("content-range")), (206, Some(content_range)));
        assert_eq!(reply.body, expected.as_bytes());
    }
    client.get_with("a", &[("range", "bytes=10-20")]).assert_error(416, "InvalidRange");
    let bytes = generate_bytes(3 << 20);
    client.put("a", &bytes);
    assert!(client.get_with("a", &[("range", "bytes=5-2500000")]).body == bytes[5..=2_500_000]);
}

fn conditions_are_enforced(client: &Client) {
    let create_only = [("if-none-match", "*")];
    let first = client.put_with("a", &create_only, b"first");
    client.put_with("a", &create_only, b"other").assert_error(412, "PreconditionFailed");
    let if_first = [("if-match", first.get_etag())];
    assert_eq!(client.get_with("a", &[("if-none-match", first.get_etag())]).status, 304);
    assert_eq!(client.put_with("a", &if_first, b"second").status, 200);
    client.put_with("a", &if_first, b"third").assert_error(412, "PreconditionFailed");
    client.get_with("a", &if_first).assert_error(412, "PreconditionFailed");
    assert_eq!(client.get("a").body, b"second");
    // Equal bytes have equal ETags, so a condition cannot detect a change that was undone.
    client.put("a", b"first");
    assert_eq!(client.put_with("a", &if_first, b"third").status, 200);
}

fn racing_conditional_writes_have_one_winner(client: &Client) {
    let mut condition = ("if-none-match", "*".to_owned());
    for round in 0..10 {
        let headers = [(condition.0, condition.1.as_str())];
        let replies: Vec<Reply> = std::thread::scope(|scope| {
            let bodies = (0..16).map(|writer| format!("{round}/{writer}"));
            let start =
                |body: String| scope.spawn(move || client.put_with("a", &headers, body.as_bytes()));
            let threads: Vec<_> = bodies.map(start).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let winners: Vec<&Reply> = replies.iter().filter(|reply| reply.status == 200).collect();
        assert_eq!(winners.len(), 1, "round {round}");
        assert_eq!(compute_etag(&client.get("a").body), winners[0].get_etag());
        condition = ("if-match", winners[0].get_etag().to_owned());
    }
}

fn declared_digests_are_verified_and_returned(client: &Client) {
    let body = b"123456789";
    // The CRC values are the published check values of each algorithm.
    for (name, value) in [
        ("x-amz-checksum-crc32", encode_base64(&0xcbf4_3926_u32.to_be_bytes())),
        ("x-amz-checksum-crc32c", encode_base64(&0xe306_9283_u32.to_be_bytes())),
        ("x-amz-checksum-crc64nvme", encode_base64(&0xae8b_1486_0a79_9888_u64.to_be_bytes())),
        ("x-amz-checksum-sha1", encode_base64(&sha1::Sha1::digest(body))),
        ("x-amz-checksum-sha256", encode_base64(&sha2::Sha256::digest(body))),
        ("content-md5", encode_base64(&md5::Md5::digest(body))),
        ("x-amz-content-sha256", hex::encode(sha2::Sha256::digest(body))),
    ] {
        assert_eq!(client.put_with(name, &[(name, &value)], b"123456780").status, 400, "{name}");
        assert_eq!(client.get(name).status, 404, "{name}");
        let reply = client.put_with(name, &[(name, &value)], body);
        assert_eq!(reply.status, 200, "{name}");
        if name.starts_with("x-amz-checksum") {
            let mode = ("x-amz-checksum-mode", "ENABLED");
            assert_eq!(reply.get_header(name), Some(&*value));
            assert_eq!(client.get_with(name, &[mode]).get_header(name), Some(&*value));
            assert_eq!(client.get(name).get_header(name), None);
            assert_eq!(
                client.get_with(name, &[mode, ("range", "bytes=1-2")]).get_header(name),
                None
            );
        }
    }
}

fn aws_chunked_bodies_are_decoded(client: &Client) {
    let send = |bytes: &[u8], checksum: &str| {
        let mut body = Vec::new();
        for chunk in bytes.chunks(70_000) {
            body.extend([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
        }
        body.extend(format!("0\r\nx-amz-checksum-crc64nvme:{checksum}\r\n\r\n").as_bytes());
        let headers = [
            ("content-encoding", "aws-chunked"),
            ("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"),
            ("x-amz-decoded-content-length", &bytes.len().to_string()),
            ("x-amz-trailer", "x-amz-checksum-crc64nvme"),
        ];
        client.put_with("a", &headers, &body).status
    };
    let bytes = generate_bytes(1_500_000);
    assert_eq!(send(&bytes, &compute_crc64(&bytes)), 200);
    assert_eq!(send(b"other", &compute_crc64(&bytes)), 400);
    assert!(client.get("a").body == bytes);
}

fn interrupted_upload_is_discarded(client: &Client) {
    client.put("a", b"old");
    let mut stream = client.start_put("a", 100, b"partial");
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).unwrap();
    assert!(!reply.starts_with(b"HTTP/1.1 200"));
    assert_eq!(client.get("a").body, b"old");
}

fn listing_is_sorted_and_paged(client: &Client) {
    for key in ["p/b/2", "p/a-b", "p/a/b", "p/c%20%26%3C", "p/b/1", "q", "o"] {
        client.put(key, b"abc");
    }
    let list_pages = |query: &str| {
        let (mut pages, mut continuation) = (Vec::new(), String::new());
        loop {
            let reply = client.list(&format!("&prefix=p%2F&max-keys=2{query}{continuation}"));
            let mut page = [reply.get_elements("Key"), reply.get_elements("Prefix")].concat();
            page.retain(|entry| entry != "p/");
            pages.push(page.join(","));
            let Some(token) = reply.get_elements("NextContinuationToken").pop() else {
                return pages;
            };
            let token: String = form_urlencoded::byte_serialize(token.as_bytes()).collect();
            continuation = format!("&continuation-token={token}");
        }
    };
    assert_eq!(list_pages(""), ["p/a-b,p/a/b", "p/b/1,p/b/2", "p/c &<"]);
    assert_eq!(list_pages("&delimiter=%2F"), ["p/a-b,p/a/", "p/c &<,p/b/"]);
    let reply = client.list("&start-after=p%2Fd");
    assert_eq!(reply.get_elements("Key"), ["q"]);
    assert_eq!(reply.get_elements("Size"), ["3"]);
    assert_eq!(reply.get_elements("ETag"), [compute_etag(b"abc")]);
    assert_eq!(client.list("&prefix=z").get_elements("KeyCount"), ["0"]);
}

fn bulk_deletion_reports_each_key(client: &Client) {
    for key in ["a", "b%26", "c", "%20c%20"] {
        client.put(key, b"x");
    }
    let reply = client.delete_keys(&["a", "b&amp;", "absent", " c "]);
    assert_eq!(reply.get_elements("Key"), ["a", "b&", "absent", " c "]);
    assert!(reply.get_elements("Code").is_empty());
    assert_eq!(client.list("").get_elements("Key"), ["c"]);
    assert_eq!(client.delete_keys(&["c"; 1001]).status, 400);
}

fn multipart_upload_is_atomic(client: &Client) {
    let create = || client.send("POST", "/bucket/a?uploads=", &[], b"").get_elements("UploadId");
    let list_uploads =
        || client.send("GET", "/bucket?uploads=&prefix=a", &[], b"").get_elements("UploadId");
    let id = create().remove(0);
    let target = format!("/bucket/a?uploadId={id}");
    let parts = [generate_bytes(5 << 20), b"second".to_vec(), b"third".to_vec()];
    for (number, part) in (1..).zip(&parts) {
        assert_eq!(client.put(&format!("a?partNumber={number}&uploadId={id}"), part).status, 200);
    }
    let complete = |listed: &[(u32, &[u8])], headers: &[(&str, &str)]| {
        let elements = listed.iter().map(|(number, part)| {
            let etag = compute_etag(part);
            format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>")
        });
        let elements: String = elements.collect();
        let body = format!("<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>");
        client.send("POST", &target, headers, body.as_bytes())
    };
    assert_eq!(client.get("a").status, 404);
    assert_eq!(list_uploads(), [&*id]);
    assert_eq!(client.send("GET", &target, &[], b"").get_elements("PartNumber"), ["1", "2", "3"]);
    let [first, second, third] = [(1, &*parts[0]), (2, &*parts[1]), (3, &*parts[2])];
    complete(&[second, first], &[]).assert_error(400, "InvalidPartOrder");
    complete(&[second, third], &[]).assert_error(400, "EntityTooSmall");
    complete(&[(1, b"other")], &[]).assert_error(400, "InvalidPart");
    client.put("a", b"old");
    complete(&[first, third], &[("if-none-match", "*")]).assert_error(412, "PreconditionFailed");

    let digests = [md5::Md5::digest(first.1), md5::Md5::digest(third.1)].concat();
    let expected_etag = format!("\"{}-2\"", hex::encode(md5::Md5::digest(digests)));
    assert_eq!(complete(&[first, third], &[]).get_elements("ETag"), [expected_etag]);
    assert!(client.get("a").body == [first.1, third.1].concat());

    let aborted = format!("a?uploadId={}", create()[0]);
    assert_eq!(client.send("DELETE", &format!("/bucket/{aborted}"), &[], b"").status, 204);
    client.put(&format!("{aborted}&partNumber=1"), b"x").assert_error(404, "NoSuchUpload");
    assert!(list_uploads().is_empty());
}

fn versioning_status_is_reported(client: &Client) {
    let get_status = || client.send("GET", "/bucket?versioning=", &[], b"").get_elements("Status");
    assert!(get_status().is_empty());
    for status in ["Enabled", "Suspended"] {
        let body =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        assert_eq!(client.send("PUT", "/bucket?versioning=", &[], body.as_bytes()).status, 200);
        assert_eq!(get_status(), [status]);
    }
}

/// Behavior that Amazon S3 documents and MinIO does not share.
#[test]
fn stand_in_follows_s3_where_minio_differs() {
    let client = &StandIn::start().client;
    client.put_with("a", &[("if-match", "\"00\"")], b"x").assert_error(404, "NoSuchKey");
    let reply = client.put("a", b"x");
    assert_eq!(reply.get_header("x-amz-checksum-crc64nvme").unwrap(), compute_crc64(b"x"));
    assert_eq!(client.send("DELETE", "/bucket/a", &[("if-match", "\"00\"")], b"").status, 412);
    assert_eq!(client.put("a/b", b"y").status, 200);
    assert_eq!(client.list("").get_elements("Key"), ["a", "a/b"]);
}

#[test]
fn stand_in_refuses_invalid_requests_without_changing_objects() {
    let client = &StandIn::start().client;
    client.put("a", b"x");
    client.put("a?acl=", b"").assert_error(501, "NotImplemented");
    client.put_with("a", &[("x-amz-copy-source", "/b/c")], b"").assert_error(501, "NotImplemented");
    client.put("a?uploadId=..&partNumber=1", b"").assert_error(404, "NoSuchUpload");
    client.put(&"k".repeat(1025), b"").assert_error(400, "KeyTooLongError");
    client.send("PUT", "/%2E%2E/a", &[], b"").assert_error(400, "InvalidBucketName");
    client.list("&max-keys=-1").assert_error(400, "InvalidArgument");
    client.list("&continuation-token=x").assert_error(400, "InvalidArgument");
    for body in ["zz\r\n", "5\r\nab", "1\r\nab\r\n0\r\n\r\n"] {
        let reply = client.put_with("a", &[("content-encoding", "aws-chunked")], body.as_bytes());
        reply.assert_error(400, "IncompleteBody");
    }
    let mut status_line = [0; 12];
    client.start_put("a", 6 << 30, b"").read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 400");
    assert_eq!(client.get("a").body, b"x");
}

#[test]
fn overwrite_leaves_no_file_with_the_former_bytes() {
    let stand_in = StandIn::start();
    for body in [b"1", b"2", b"3"] {
        assert_eq!(stand_in.client.put("a", body).status, 200);
        assert_eq!(stand_in.client.get("a").body, body);
        assert_eq!(std::fs::read_dir(stand_in.directory.path().join("bucket")).unwrap().count(), 1);
    }
}

#[test]
fn stand_in_locks_its_directory() {
    let stand_in = StandIn::start();
    let args = tierkv_s3sim::Args::for_directory(stand_in.directory.path());
    let error = tierkv_s3sim::Server::start(&args).err().unwrap();
    assert!(error.to_string().contains("holds its lock"), "{error}");
}

#[test]
#[ignore = "needs minio and python3 with boto3 on PATH"]
fn boto3_works_with_both_servers() {
    for client in [&StandIn::start().client, &Minio::start().client] {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/boto3_client.py");
        let arguments = [script, &client.endpoint, ACCESS_KEY, SECRET_KEY];
        assert!(std::process::Command::new("python3").args(arguments).status().unwrap().success());
    }
}
