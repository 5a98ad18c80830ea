//! Lifecycle rules that would expire or archive the cluster's objects.

use std::sync::atomic::{AtomicBool, Ordering};

use tierkv_runtime::Env;
use tierkv_s3::{SetupError, check_store};
use tierkv_store::{Backend, LifecycleState};

use crate::mock::{MockServer, create_response, send_request};
use crate::stand_in::start_stand_in;
use crate::{connect_store, create_config};

const EXPIRATION: &str = "<Expiration><Days>30</Days></Expiration>";

/// Returns a configuration with a disabled expiry rule, and an enabled rule of `elements`.
fn format_configuration(elements: &str) -> String {
    format!(
        "<LifecycleConfiguration xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">\n\
         <Rule><Filter/><Status>Disabled</Status>{EXPIRATION}</Rule>\n\
         <Rule><ID>tested</ID><Status>Enabled</Status>{elements}</Rule></LifecycleConfiguration>"
    )
}

fn format_transition(storage_class: &str) -> String {
    format!("<Transition><Days>30</Days><StorageClass>{storage_class}</StorageClass></Transition>")
}

#[tokio::test]
async fn check_refuses_exactly_the_rules_that_expire_or_archive_its_objects() {
    let (_directory, _server, endpoint) = start_stand_in();
    let (backend, store) = connect_store(create_config("s3://bucket/a/b", &endpoint)).await;
    let format_expiry = |filter: &str| format!("<Filter>{filter}</Filter>{EXPIRATION}");
    let tag = "<Tag><Key>k</Key><Value>v</Value></Tag>";
    let size = "<ObjectSizeGreaterThan>5</ObjectSizeGreaterThan>";
    for (elements, is_harmful) in [
        (format_expiry(""), true),
        (format_expiry("<Prefix/>"), true),
        (format_expiry("<Prefix>a</Prefix>"), true),
        (format_expiry("<Prefix>a/b/n00001/</Prefix>"), true),
        (format_expiry("<Prefix>a/bc</Prefix>"), false),
        (format_expiry(size), true),
        (format_expiry(tag), false),
        (format_expiry(&format!("<And><Prefix>a/</Prefix>{size}</And>")), true),
        (format_expiry(&format!("<And><Prefix>c/</Prefix>{size}</And>")), false),
        (format_expiry(&format!("<And><Prefix>a/</Prefix>{tag}{tag}</And>")), false),
        (format!("<Prefix>a/</Prefix>{EXPIRATION}"), true),
        (format!("<Prefix>c/</Prefix>{EXPIRATION}"), false),
        ("<Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>".into(), true),
        (
            "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
                .into(),
            false,
        ),
        ("<AbortIncompleteMultipartUpload></AbortIncompleteMultipartUpload>".into(), false),
        (format_transition("GLACIER_IR"), false),
        (format_transition("DEEP_ARCHIVE"), true),
        (format_transition("STANDARD_IA") + &format_transition("GLACIER"), true),
        (format_transition("STANDARD_IA") + EXPIRATION + &format_transition("GLACIER_IR"), true),
    ] {
        send_request(
            "PUT",
            format!("{endpoint}/bucket?lifecycle"),
            &format_configuration(&elements),
        )
        .await;
        match check_store(&Env::for_current_runtime(), &backend).await {
            Err(SetupError::HarmfulLifecycleRule { rule, .. }) => {
                assert!(is_harmful && rule.contains("tested"), "{elements}: {rule}")
            }
            report => assert!(!is_harmful && report.unwrap().warnings.is_empty(), "{elements}"),
        }
        backend.update_lifecycle_state().await.unwrap();
        assert_eq!(store.get_statistics().has_harmful_lifecycle_rule, is_harmful, "{elements}");
    }
    send_request("DELETE", format!("{endpoint}/bucket?lifecycle"), "").await;
    backend.update_lifecycle_state().await.unwrap();
    assert_eq!(backend.get_lifecycle_state(), LifecycleState::Safe);
}

#[tokio::test]
async fn store_that_cannot_answer_is_unknown_and_withdraws_no_harmful_rule() {
    for (status, body) in [
        (403, "<Error><Code>AccessDenied</Code></Error>"),
        (501, "<Error><Code>NotImplemented</Code></Error>"),
        (404, "<html>Not Found</html>"),
        (200, "<ListBucketResult/>"),
        (200, "<LifecycleConfiguration><Rule>"),
    ] {
        for (elements, expected) in
            [("", LifecycleState::Unknown), (EXPIRATION, LifecycleState::Harmful)]
        {
            let has_answered = AtomicBool::new(false);
            let server =
                MockServer::start(move |_| match has_answered.swap(true, Ordering::Relaxed) {
                    false => create_response(200, &[], &format_configuration(elements)),
                    true => create_response(status, &[], body),
                });
            let (backend, _) =
                connect_store(create_config("s3://bucket", &server.await.endpoint)).await;
            backend.update_lifecycle_state().await.unwrap();
            backend.update_lifecycle_state().await.unwrap_err();
            assert_eq!(backend.get_lifecycle_state(), expected, "{body}");
        }
    }
}

#[tokio::test]
async fn intelligent_tiering_is_harmful_only_with_an_archive_tier() {
    let root = "ListBucketIntelligentTieringConfigurationsOutput";
    for (root, prefix, is_truncated, expected) in [
        (root, "a/", false, LifecycleState::Harmful),
        ("ListIntelligentTieringConfigurationsResult", "a/", false, LifecycleState::Harmful),
        (root, "c/", false, LifecycleState::Safe),
        (root, "c/", true, LifecycleState::Unknown),
    ] {
        let server = MockServer::start(move |request| {
            let body = match request.uri().query().unwrap().starts_with("lifecycle") {
                true => format_configuration(&format_transition("INTELLIGENT_TIERING")),
                false => format!(
                    "<{root}><IsTruncated>{is_truncated}</IsTruncated><IntelligentTieringConfiguration>\
                     <Id>archive</Id><Filter><Prefix>{prefix}</Prefix></Filter><Status>Enabled</Status>\
                     </IntelligentTieringConfiguration></{root}>"
                ),
            };
            create_response(200, &[], &body)
        });
        let (backend, _) =
            connect_store(create_config("s3://bucket/a", &server.await.endpoint)).await;
        assert_eq!(backend.update_lifecycle_state().await.is_err(), is_truncated);
        assert_eq!(backend.get_lifecycle_state(), expected);
    }
}
