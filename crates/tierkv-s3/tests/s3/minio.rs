//! An independent server that verifies signatures and checksums.

use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use tierkv_s3::S3Config;
use tierkv_store::Priority;
use tierkv_testkit::launcher::create_minio_command;
use tierkv_testkit::ports::PortAllocator;
use tierkv_testkit::process::Process;
use tierkv_testkit::wait_until;

use crate::{
    ACCESS_KEY, CHILD_ENDPOINT_VARIABLE, SECRET_KEY, check_all_operations, connect_store,
    create_config, get_check_error, run_child_test,
};

const KMS_KEY_ID: &str = "test-key";

struct Minio {
    _process: Process,
    _ports: PortAllocator,
    endpoint: String,
    certificate_path: String,
    _directory: TempDir,
}

impl Minio {
    /// Starts a server with one empty bucket, named `bucket`.
    fn start(scheme: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let certificates = directory.path().join("certificates");
        std::fs::create_dir(&certificates).unwrap();
        let certificate_path = certificates.join("public.crt").to_str().unwrap().to_owned();
        if scheme == "https" {
            let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
            std::fs::write(&certificate_path, certified.cert.pem()).unwrap();
            std::fs::write(certificates.join("private.key"), certified.signing_key.serialize_pem())
                .unwrap();
        }
        let mut ports = PortAllocator::new(None);
        let address = ports.allocate_address().unwrap();
        let mut command = create_minio_command(address, directory.path());
        command.env("MINIO_KMS_SECRET_KEY", format!("{KMS_KEY_ID}:{}=", "A".repeat(43)));
        let mut process =
            Process::spawn_logged(command, &directory.path().join("minio.log")).unwrap();
        process.wait_until_listening(address).unwrap();
        let endpoint = format!("{scheme}://{address}");
        let minio = Self {
            _process: process,
            _ports: ports,
            endpoint,
            certificate_path,
            _directory: directory,
        };
        let has_bucket = wait_until(Duration::from_secs(60), || minio.try_put("bucket", &[]));
        assert!(has_bucket, "minio did not start within a minute");
        minio
    }

    fn try_put(&self, path: &str, arguments: &[&str]) -> bool {
        let status = Command::new("curl")
            .args(["--silent", "--fail", "--noproxy", "*", "--request", "PUT"])
            .args(["--cacert", &self.certificate_path, "--aws-sigv4", "aws:amz:us-east-1:s3"])
            .args(["--user", &format!("{ACCESS_KEY}:{SECRET_KEY}")])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(arguments)
            .arg(format!("{}/{path}", self.endpoint))
            .status();
        status.expect("curl is on PATH").success()
    }
}

#[tokio::test]
#[ignore = "needs minio and curl on PATH"]
async fn all_operations_work_and_errors_name_their_cause() {
    let minio = Minio::start("http");
    let create = |store_url| create_config(store_url, &minio.endpoint);
    check_all_operations(create("s3://bucket/a b/c")).await;

    assert!(minio.try_put("locked", &["--header", "x-amz-bucket-object-lock-enabled: true"]));
    let body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert!(
        minio.try_put("versioned", &[])
            && minio.try_put("versioned?versioning=", &["--data", body])
    );
    for (config, expected) in [
        (create("s3://absent/p"), "the bucket does not exist"),
        (
            create("s3://bucket").with_static_credentials(ACCESS_KEY, "wrong"),
            "credentials are wrong",
        ),
        (
            create("s3://bucket").with_static_credentials("wrong", SECRET_KEY),
            "credentials are wrong",
        ),
        (create("s3://locked"), "never had versioning or Object Lock"),
        (create("s3://versioned"), "has versioning enabled"),
    ] {
        let message = get_check_error(config).await;
        assert!(message.contains(expected), "{message}");
    }
}

async fn check_sse_kms(mut config: S3Config) {
    config.kms_key_id = Some(KMS_KEY_ID.into());
    check_all_operations(config.clone()).await;
    let (_, store) = connect_store(config).await;
    store.create("key", "content".into(), Priority::Compaction).await.unwrap();
    assert_eq!(store.get_statistics().gets_total, 0, "the CRC proves the upload");
    let object = store.get_object("key", Priority::Commit).await.unwrap();
    assert!(object.bytes == "content" && !object.is_etag_md5());
}

#[tokio::test]
#[ignore = "needs minio and curl on PATH"]
async fn https_and_sse_kms_work() {
    if let Ok(endpoint) = std::env::var(CHILD_ENDPOINT_VARIABLE) {
        return check_sse_kms(create_config("s3://bucket/p", &endpoint)).await;
    }
    let minio = Minio::start("https");
    let variables = [("SSL_CERT_FILE", minio.certificate_path.as_str())];
    run_child_test("minio::https_and_sse_kms_work", &minio.endpoint, &variables);
    let message = get_check_error(create_config("s3://bucket/p", &minio.endpoint)).await;
    assert!(message.contains("certificate"), "{message}");
}
