//! Reply construction and XML.

use std::io;
use std::time::SystemTime;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::StatusCode;
use hyper::header::HeaderValue;
use quick_xml::escape::partial_escape;
use serde::de::DeserializeOwned;

use crate::error::{Result, S3Error};
use crate::object_file::Identity;

pub(crate) type Response = hyper::Response<UnsyncBoxBody<Bytes, io::Error>>;

pub(crate) fn create_response(status: StatusCode, body: impl Into<Bytes>) -> Response {
    let body = Full::new(body.into()).map_err(|never| match never {});
    let mut response = Response::new(body.boxed_unsync());
    *response.status_mut() = status;
    response
}

pub(crate) fn set_header(response: &mut Response, name: &'static str, value: impl ToString) {
    let value =
        HeaderValue::try_from(value.to_string()).expect("header values are printable ASCII");
    response.headers_mut().insert(name, value);
}

pub(crate) fn set_checksum_headers(response: &mut Response, identity: &Identity) {
    set_header(response, identity.algorithm.get_header_name(), &identity.checksum);
    set_header(response, "x-amz-checksum-type", "FULL_OBJECT");
}

pub(crate) fn format_timestamp(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()
}

/// The children of an XML element.
#[derive(Default)]
pub(crate) struct Xml(String);

impl Xml {
    pub fn add_text(mut self, name: &str, value: impl ToString) -> Self {
        self.0 += &format!("<{name}>{}</{name}>", partial_escape(value.to_string()));
        self
    }

    pub fn add_optional(self, name: &str, value: Option<impl ToString>) -> Self {
        value.into_iter().fold(self, |xml, value| xml.add_text(name, value))
    }

    pub fn add_elements(mut self, name: &str, elements: impl IntoIterator<Item = Xml>) -> Self {
        for element in elements {
            self.0 += &format!("<{name}>{}</{name}>", element.0);
        }
        self
    }

    pub fn into_response(self, root: &str) -> Response {
        const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";
        create_xml_response(
            StatusCode::OK,
            &format!("<{root} xmlns=\"{NAMESPACE}\">{}</{root}>", self.0),
        )
    }
}

fn create_xml_response(status: StatusCode, root_element: &str) -> Response {
    let document = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{root_element}");
    let mut response = create_response(status, document);
    set_header(&mut response, "content-type", "application/xml");
    response
}

impl From<S3Error> for Response {
    fn from(error: S3Error) -> Self {
        let fields = Xml::default().add_text("Code", error.code).add_text("Message", error.message);
        create_xml_response(error.status, &Xml::default().add_elements("Error", [fields]).0)
    }
}

pub(crate) fn parse_xml<T: DeserializeOwned>(document: &[u8]) -> Result<T> {
    quick_xml::de::from_reader(document)
        .map_err(|error| S3Error::bad_request("MalformedXML", error.to_string()))
}
