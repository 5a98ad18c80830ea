//! Joins several stand-ins into one store. The hash of an object's first directories selects its stand-in,
//! and listings of shorter prefixes are merged. The router has no state, so each client machine can run its own.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use http_body_util::BodyExt;
use http_body_util::combinators::UnsyncBoxBody;
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::http::uri::{Authority, Scheme};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use md5::{Digest, Md5};
use serde::Deserialize;

use crate::error::{Result, S3Error};
use crate::listing::parse_page_length;
use crate::request::{Operation, S3Request};
use crate::response::{Response, Xml, create_response, parse_xml};
use crate::server::{accept_connections, bind_listener};
use crate::upload::read_document;

/// Keys that share this many directories, such as `db/n00001/log/`, are on one stand-in.
const PARTITION_DEPTH: usize = 3;

/// The options of `tierkv s3sim-router`.
#[derive(Clone, Debug, clap::Args)]
pub struct RouterArgs {
    /// Address to listen on. The router has no authentication
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9900")]
    listen: String,
    /// The stand-ins, separated by commas. Every router of a store needs the same list in the same order
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    shards: Vec<Authority>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    is_truncated: bool,
    #[serde(default)]
    contents: Vec<ListedObject>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedObject {
    key: String,
    last_modified: String,
    e_tag: String,
    size: u64,
}

struct Router {
    shards: Vec<Authority>,
    client: Client<HttpConnector, UnsyncBoxBody<Bytes, io::Error>>,
}

impl Router {
    async fn forward_request(
        &self,
        shard: &Authority,
        mut parts: Parts,
        body: UnsyncBoxBody<Bytes, io::Error>,
    ) -> Result<Response> {
        let mut uri = parts.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(shard.clone()));
        parts.uri =
            Uri::from_parts(uri).map_err(|error| S3Error::invalid_argument(error.to_string()))?;
        let response = self.client.request(Request::from_parts(parts, body)).await;
        let response =
            response.map_err(|error| S3Error::internal(format!("shard {shard}: {error}")))?;
        Ok(response.map(|body| body.map_err(io::Error::other).boxed_unsync()))
    }

    async fn route_request(&self, request: Request<Incoming>) -> Result<Response> {
        let (parts, mut body) = request.into_parts();
        let request = S3Request::parse(parts.clone())?;
        let is_unmergeable = match request.operation {
            Operation::ListObjects => {
                request.get_parameter("list-type") != Some("2")
                    || request
                        .get_parameter("delimiter")
                        .or(request.get_parameter("encoding-type"))
                        .is_some()
            }
            Operation::ListUploads | Operation::ListBuckets => true,
            _ => parts.uri.path().starts_with(crate::admin::PATH_PREFIX),
        };
        if is_unmergeable {
            return Err(S3Error::not_implemented("this request through a router"));
        }
        let partition = match request.operation {
            Operation::ListObjects => request.get_parameter("prefix").and_then(find_partition),
            _ if request.key.is_empty() => None,
            _ => find_partition(&request.key).or(Some(&request.key)),
        };
        if let Some(partition) = partition {
            let hash = u128::from_le_bytes(Md5::digest(partition).into());
            let shard = &self.shards[(hash % self.shards.len() as u128) as usize];
            return self
                .forward_request(shard, parts, body.map_err(io::Error::other).boxed_unsync())
                .await;
        }

        let (parts, document) = (&parts, &read_document(&mut body).await?);
        let mut replies = Vec::new();
        for shard in &self.shards {
            replies.push(async move {
                let body = create_response(StatusCode::OK, document.clone()).into_body();
                let (head, body) =
                    self.forward_request(shard, parts.clone(), body).await?.into_parts();
                Result::Ok((head, body.collect().await?.to_bytes()))
            });
        }
        let mut replies = try_join_all(replies).await?;
        // DeleteObjects reports the error of a key in a successful reply.
        let failed_index = replies.iter().position(|(head, body)| {
            !head.status.is_success() || String::from_utf8_lossy(body).contains("<Error>")
        });
        if failed_index.is_none() && request.operation == Operation::ListObjects {
            return merge_listings(
                &request,
                replies.iter().map(|(_, body)| parse_xml(body)).collect::<Result<_>>()?,
            );
        }
        let (head, body) = replies.swap_remove(failed_index.unwrap_or(0));
        Ok(Response::from_parts(head, create_response(StatusCode::OK, body).into_body()))
    }
}

/// Returns the first [`PARTITION_DEPTH`] directories of `key`, if it has as many.
fn find_partition(key: &str) -> Option<&str> {
    key.match_indices('/').nth(PARTITION_DEPTH - 1).map(|(index, _)| &key[..index])
}

fn merge_listings(request: &S3Request, listings: Vec<Listing>) -> Result<Response> {
    let page_length = parse_page_length(request, "max-keys")?;
    let has_more = listings.iter().any(|listing| listing.is_truncated);
    let mut objects: Vec<_> = listings.into_iter().flat_map(|listing| listing.contents).collect();
    let is_truncated = has_more || objects.len() > page_length;
    objects.sort_by(|left, right| left.key.cmp(&right.key));
    objects.truncate(page_length);
    let next_token = objects.last().filter(|_| is_truncated).map(|last| hex::encode(&last.key));
    let elements = objects.into_iter().map(|object| {
        Xml::default()
            .add_text("Key", object.key)
            .add_text("LastModified", object.last_modified)
            .add_text("ETag", object.e_tag)
            .add_text("Size", object.size)
    });
    let xml = Xml::default()
        .add_text("Name", &request.bucket)
        .add_text("Prefix", request.get_parameter("prefix").unwrap_or(""))
        .add_text("MaxKeys", page_length)
        .add_text("IsTruncated", is_truncated)
        .add_text("KeyCount", elements.len())
        .add_optional("NextContinuationToken", next_token)
        .add_elements("Contents", elements);
    Ok(xml.into_response("ListBucketResult"))
}

/// Serves until the process ends.
pub fn run_router(args: RouterArgs) -> io::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let router = Arc::new(Router { shards: args.shards, client });
        let listener = bind_listener(&args.listen)?;
        println!("s3sim-router is listening on http://{}", listener.local_addr()?);
        accept_connections(listener, |stream| {
            let router = router.clone();
            async move {
                let handler = service_fn(|request| async {
                    Ok::<_, Infallible>(
                        router.route_request(request).await.unwrap_or_else(Response::from),
                    )
                });
                let _ = http1::Builder::new().serve_connection(TokioIo::new(stream), handler).await;
            }
        })
        .await;
        Ok(())
    })
}
