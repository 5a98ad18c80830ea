//! The client thread's CPU time per request, kernel included, with 16 requests in flight.

use aws_sdk_s3::config::{BehaviorVersion, Credentials, Region, retry::RetryConfig};
use aws_sdk_s3::types::ChecksumAlgorithm;
use bytes::Bytes;
use futures::StreamExt;
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3Builder, Checksum};
use rustix::time::{ClockId, clock_gettime};
use tierkv_runtime::Env;
use tierkv_store::{Backend, Condition, Priority, Store, StoreConfig, Upload};

fn get_thread_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

async fn measure_cpu(label: &str, request_count: u64, send: impl AsyncFn(u64)) {
    let start = get_thread_microseconds();
    futures::stream::iter(0..request_count).for_each_concurrent(16, |index| send(index)).await;
    print!("{label} {:.0} us; ", (get_thread_microseconds() - start) / request_count as f64);
}

pub async fn compare_clients(endpoint: &str) {
    let ours = crate::connect_backend(endpoint).await;
    let store = Store::new(Env::for_current_runtime(), ours.clone(), StoreConfig::default());
    let sdk = aws_sdk_s3::Client::from_conf(
        aws_sdk_s3::Config::builder()
            .behavior_version(BehaviorVersion::latest())
            .credentials_provider(Credentials::new("test", "test", None, None, "static"))
            .region(Region::new("us-east-1"))
            .endpoint_url(endpoint)
            .force_path_style(true)
            .retry_config(RetryConfig::disabled())
            .build(),
    );
    let generic = AmazonS3Builder::new()
        .with_access_key_id("test")
        .with_secret_access_key("test")
        .with_region("us-east-1")
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .build()
        .unwrap();
    let content = Bytes::from(vec![7; 8 << 20]);
    for index in 0..64 {
        ours.put(&format!("r{index}"), &Upload::new(content.clone()), &Condition::None)
            .await
            .unwrap();
    }
    for _ in 0..3 {
        for (length, count) in [(4096, 10_000), (8 << 20, 64)] {
            let get_key = |index: u64| format!("r{}", index % 64);
            let check_length = |bytes: Bytes| assert_eq!(bytes.len() as u64, length);
            print!("GET {length}: ");
            measure_cpu("backend", count, async |index| {
                check_length(ours.get_range(&get_key(index), 0..length).await.unwrap().bytes)
            })
            .await;
            measure_cpu("backend and Store", count, async |index| {
                let key = get_key(index);
                check_length(
                    store
                        .get_range(&key, 0..length, Priority::Warmup, None, |_| true)
                        .await
                        .unwrap(),
                )
            })
            .await;
            measure_cpu("aws-sdk-s3", count, async |index| {
                let request = sdk.get_object().bucket("bucket").key(get_key(index));
                let reply = request.range(format!("bytes=0-{}", length - 1)).send().await.unwrap();
                check_length(reply.body.collect().await.unwrap().into_bytes())
            })
            .await;
            measure_cpu("object_store", count, async |index| {
                check_length(generic.get_range(&get_key(index).into(), 0..length).await.unwrap())
            })
            .await;

            let (body, count) = (content.slice(..length as usize), count.min(3000));
            let get_key = |index: u64| format!("w{}", index % 32);
            print!("\nPUT {length}: ");
            measure_cpu("backend", count, async |index| {
                let upload = Upload::new(body.clone());
                let reply = ours.put(&get_key(index), &upload, &Condition::None).await.unwrap();
                assert!(upload.is_proven_by(&reply).await);
            })
            .await;
            measure_cpu("aws-sdk-s3", count, async |index| {
                let request =
                    sdk.put_object().bucket("bucket").key(get_key(index)).body(body.clone().into());
                let request = request.checksum_algorithm(ChecksumAlgorithm::Crc64Nvme);
                request.customize().disable_payload_signing().send().await.unwrap();
            })
            .await;
            measure_cpu("object_store", count, async |index| {
                generic.put(&get_key(index).into(), body.clone().into()).await.unwrap();
            })
            .await;
            println!();
        }
    }
}
