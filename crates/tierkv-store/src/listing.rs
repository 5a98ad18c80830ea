//! Listings from which a caller may conclude that an object does not exist.
//!
//! A listing has no checksum, so one reply can omit or misspell any name.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::config::Priority;
use crate::error::StoreError;
use crate::store::Store;

/// A result counts once this many more listings have returned it than any other results together.
const AGREEMENT_MARGIN: usize = 2;
const MAX_LISTING_COUNT: usize = 12;
const UNION_CONCURRENCY: usize = 4;

/// What a listed name means to the caller of [`Store::list_confirmed`].
pub enum ListedName<T> {
    Selected(T),
    /// A well-formed name that does not matter, so listings may differ in it.
    Ignored,
    /// Like `Ignored`, for all names from this one through the given one. They need not be listed.
    IgnoredThrough(String),
    Malformed,
}

impl Store {
    /// Returns the selected names under `prefix` once repeated listings agree on them.
    ///
    /// `parse_name` gets each key without `prefix`. A malformed name invalidates its listing, unless
    /// an object with that name exists.
    pub async fn list_confirmed<T: Ord>(
        &self,
        prefix: &str,
        priority: Priority,
        parse_name: impl Fn(&str) -> ListedName<T>,
    ) -> Result<BTreeSet<T>, StoreError> {
        let margin = if is_bug_planted("single_listing") { 1 } else { AGREEMENT_MARGIN };
        let mut listings = Vec::new();
        for _ in 0..MAX_LISTING_COUNT / margin {
            let round: Vec<_> =
                (0..margin).map(|_| self.list_names(prefix, priority, &parse_name)).collect();
            listings.extend(try_join_all(round).await?.into_iter().flatten());
            let equal_count = listings.iter().filter(|each| Some(*each) == listings.last()).count();
            if equal_count >= margin + (listings.len() - equal_count) {
                return Ok(listings.pop().expect("equal_count is positive"));
            }
            record_probe("store.listing_repeated");
        }
        let cause = format!("{MAX_LISTING_COUNT} listings disagreed or had malformed names");
        Err(StoreError::from_cause(prefix, cause))
    }

    /// Returns every selected name that any of many listings of `prefix` shows, for a caller that
    /// publishes an irreversible result. `parse_name` is as for [`Self::list_confirmed`].
    pub async fn list_union<T: Ord>(
        &self,
        prefix: &str,
        priority: Priority,
        parse_name: impl Fn(&str) -> ListedName<T>,
    ) -> Result<BTreeSet<T>, StoreError> {
        let mut listing_counts = BTreeMap::<_, usize>::new();
        for _ in 0..MAX_LISTING_COUNT / UNION_CONCURRENCY {
            let round =
                Vec::from_iter((0..UNION_CONCURRENCY).map(|_| self.list_all(prefix, priority)));
            for entry in try_join_all(round).await?.into_iter().flatten() {
                if let Some(ListedName::Selected(name)) =
                    entry.key.strip_prefix(prefix).map(&parse_name)
                {
                    *listing_counts.entry((name, entry.key)).or_default() += 1;
                }
            }
        }
        let mut names = BTreeSet::new();
        for ((name, key), listing_count) in listing_counts {
            // A name that only one listing shows may be misspelled.
            if listing_count == 1 {
                match self.get_etag(&key, priority).await {
                    Err(StoreError::NotFound { .. }) => continue,
                    result => result?,
                };
            }
            names.insert(name);
        }
        Ok(names)
    }

    /// Returns the selected names of one listing, or `None` if a name in it is damaged.
    async fn list_names<T: Ord>(
        &self,
        prefix: &str,
        priority: Priority,
        parse_name: &impl Fn(&str) -> ListedName<T>,
    ) -> Result<Option<BTreeSet<T>>, StoreError> {
        let mut names = BTreeSet::new();
        let find_last_skipped_key = |key: &str| match parse_name(key.strip_prefix(prefix)?) {
            ListedName::IgnoredThrough(name) => Some(format!("{prefix}{name}")),
            _ => None,
        };
        for entry in self.list_with_skips(prefix, priority, find_last_skipped_key).await? {
            match entry.key.strip_prefix(prefix).map(parse_name) {
                None => return Ok(None),
                Some(ListedName::Selected(name)) => drop(names.insert(name)),
                Some(ListedName::Ignored | ListedName::IgnoredThrough(_)) => {}
                Some(ListedName::Malformed) => match self.get_etag(&entry.key, priority).await {
                    Ok(_) => {}
                    // A store refuses a key with characters that it does not allow.
                    Err(StoreError::NotFound { .. } | StoreError::Denied { .. }) => {
                        return Ok(None);
                    }
                    Err(error) => return Err(error),
                },
            }
        }
        Ok(Some(names))
    }
}
