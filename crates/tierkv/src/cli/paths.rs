//! The check that all path options share.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::ArgMatches;

/// Fails if a path in `matches` is a URL. The file system would take `s3://bucket` for a
/// directory named `s3:`. Only `import` and `export` may name S3 objects.
pub fn refuse_urls(matches: &ArgMatches) -> Result<()> {
    for id in matches.ids() {
        // An error means that the option has another type.
        for path in matches.try_get_many::<PathBuf>(id.as_str()).into_iter().flatten().flatten() {
            // The message omits the rest of the URL, which may hold a password.
            if let Some((scheme, _)) = path.to_string_lossy().split_once(":/")
                && !scheme.contains('/')
                && !(matches!(id.as_str(), "paths" | "export_output") && path.starts_with("s3:"))
            {
                bail!("{id}: expected a local path; {scheme}:// URLs are not supported");
            }
        }
    }
    matches.subcommand().map_or(Ok(()), |(_, matches)| refuse_urls(matches))
}
