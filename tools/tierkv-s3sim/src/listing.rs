//! ListObjects, versions 1 and 2. A page costs one index seek and one header read per entry.

use std::ops::Bound;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::bucket::Bucket;
use crate::error::{Result, S3Error};
use crate::faults::{Fault, FaultKind, Faults, Stage};
use crate::request::S3Request;
use crate::response::{Response, Xml, format_timestamp};

const MAX_PAGE_LENGTH: usize = 1000;
const URL_ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub(crate) fn parse_page_length(request: &S3Request, parameter: &str) -> Result<usize> {
    Ok(request.parse_parameter(parameter)?.unwrap_or(MAX_PAGE_LENGTH).min(MAX_PAGE_LENGTH))
}

fn decode_token(token: &str) -> Result<String> {
    let key = hex::decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    key.ok_or_else(|| S3Error::invalid_argument("continuation-token is invalid"))
}

struct Selection<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
}

impl Selection<'_> {
    fn find_common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter?;
        let index = key.strip_prefix(self.prefix)?.find(delimiter)?;
        Some(&key[..self.prefix.len() + index + delimiter.len()])
    }

    /// Returns the first key or common prefix after `previous`.
    fn find_next_entry(&self, bucket: &Bucket, previous: &str) -> Option<String> {
        let key = if previous < self.prefix {
            bucket.find_next_key(Bound::Included(self.prefix))
        } else if let Some(common_prefix) = self.find_common_prefix(previous) {
            let last_possible_key = format!("{common_prefix}{}", char::MAX.to_string().repeat(256));
            bucket.find_next_key(Bound::Excluded(&last_possible_key))
        } else {
            bucket.find_next_key(Bound::Excluded(previous))
        };
        let key = key.filter(|key| key.starts_with(self.prefix))?;
        Some(self.find_common_prefix(&key).map(str::to_owned).unwrap_or(key))
    }
}

/// Removes one of `objects`, or flips one of the low five bits of a character of its key.
fn damage_page<T>(objects: &mut Vec<(String, T)>, fault: Fault) {
    let index = fault.random as usize % objects.len();
    if fault.kind == FaultKind::OmitListEntry {
        objects.remove(index);
        return;
    }
    let mut characters: Vec<char> = objects[index].0.chars().collect();
    let offset = (fault.random >> 32) as usize % characters.len();
    let flipped = u32::from(characters[offset]) ^ 1 << ((fault.random >> 56) % 5);
    characters[offset] = char::from_u32(flipped).expect("the low bits cannot make a surrogate");
    objects[index].0 = characters.into_iter().collect();
}

pub(crate) fn list_objects(
    faults: &Faults,
    bucket: &Bucket,
    request: &S3Request,
) -> Result<Response> {
    let selection = Selection {
        prefix: request.get_parameter("prefix").unwrap_or(""),
        delimiter: request.get_parameter("delimiter").filter(|delimiter| !delimiter.is_empty()),
    };
    let page_length = parse_page_length(request, "max-keys")?;
    let encoding = request.get_parameter("encoding-type");
    let encode = |text: &str| match encoding {
        Some("url") => utf8_percent_encode(text, URL_ESCAPED).to_string(),
        _ => text.to_owned(),
    };
    let token = request.get_parameter("continuation-token");
    let marker = request.get_parameter("start-after").or(request.get_parameter("marker"));
    let mut previous = token.map_or(Ok(marker.unwrap_or("").to_owned()), decode_token)?;

    let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
    let mut is_truncated = false;
    while let Some(entry) = selection.find_next_entry(bucket, &previous) {
        if objects.len() + common_prefixes.len() == page_length {
            is_truncated = page_length > 0;
            break;
        }
        if selection.find_common_prefix(&entry).is_some() {
            common_prefixes.push(Xml::default().add_text("Prefix", encode(&entry)));
        } else if let Some(object) = bucket.open_object(&entry)? {
            let etag = object.identity.get_quoted_etag();
            objects.push((entry.clone(), (object.modified, etag, object.length)));
        }
        previous = entry;
    }
    if !objects.is_empty()
        && let Some(fault) = faults.draw_fault(Stage::Listing, request)
    {
        damage_page(&mut objects, fault);
    }
    let objects = objects.into_iter().map(|(key, (modified, etag, length))| {
        Xml::default()
            .add_text("Key", encode(&key))
            .add_text("LastModified", format_timestamp(modified))
            .add_text("ETag", etag)
            .add_text("Size", length)
            .add_text("StorageClass", "STANDARD")
    });

    let xml = Xml::default()
        .add_text("Name", &bucket.name)
        .add_text("Prefix", encode(selection.prefix))
        .add_optional("Delimiter", selection.delimiter.map(encode))
        .add_text("MaxKeys", page_length)
        .add_optional("EncodingType", encoding)
        .add_text("IsTruncated", is_truncated);
    let xml = if request.get_parameter("list-type") == Some("2") {
        xml.add_text("KeyCount", objects.len() + common_prefixes.len())
            .add_optional("StartAfter", marker.map(encode))
            .add_optional("ContinuationToken", token)
            .add_optional("NextContinuationToken", is_truncated.then(|| hex::encode(&previous)))
    } else {
        xml.add_text("Marker", encode(marker.unwrap_or("")))
            .add_optional("NextMarker", is_truncated.then(|| encode(&previous)))
    };
    let xml = xml.add_elements("Contents", objects).add_elements("CommonPrefixes", common_prefixes);
    Ok(xml.into_response("ListBucketResult"))
}
