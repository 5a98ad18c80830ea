//! The XML documents of the S3 API, reduced to the fields that are used.

use quick_xml::events::Event;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// Returns `None` unless `body` is a document with the root element `root_name`.
pub(crate) fn parse_document<T: DeserializeOwned>(body: &[u8], root_name: &str) -> Option<T> {
    let text = std::str::from_utf8(body).ok()?;
    let mut reader = quick_xml::Reader::from_str(text);
    let root = loop {
        match reader.read_event().ok()? {
            Event::Start(element) | Event::Empty(element) => break element,
            Event::Eof => return None,
            _ => {}
        }
    };
    (root.local_name().as_ref() == root_name).then(|| quick_xml::de::from_str(text).ok())?
}

pub(crate) fn format_delete_request(keys: impl Iterator<Item = String>) -> String {
    let mut document = String::from("<Delete>");
    for key in keys {
        document.extend(["<Object><Key>", &quick_xml::escape::escape(key), "</Key></Object>"]);
    }
    document + "</Delete>"
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct ErrorDocument {
    pub code: String,
    pub message: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListBucketResult {
    pub is_truncated: bool,
    pub next_continuation_token: Option<String>,
    #[serde(default)]
    pub contents: Vec<ListedObject>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListedObject {
    pub key: String,
    pub size: u64,
    pub last_modified: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct DeleteResult {
    pub deleted: Vec<DeletedObject>,
    pub error: Vec<ErrorDocument>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DeletedObject {
    pub key: String,
    /// The bucket has versioning, enabled or suspended.
    #[serde(default)]
    pub delete_marker: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct VersioningConfiguration {
    pub status: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct ListMultipartUploadsResult {
    pub is_truncated: bool,
    pub next_key_marker: String,
    pub next_upload_id_marker: String,
    pub upload: Vec<MultipartUpload>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct MultipartUpload {
    pub key: String,
    pub upload_id: String,
}
