//! Finds a lifecycle rule of the bucket that would expire or archive the cluster's objects.

use std::time::Duration;

use hyper::Method;
use serde::Deserialize;
use tierkv_store::{BackendError, LifecycleState};

use crate::backend::S3Backend;
use crate::error::sanitize_text;

const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// It archives objects only if the bucket has a configuration for that.
const INTELLIGENT_TIERING: &str = "INTELLIGENT_TIERING";
/// The storage classes whose objects can be read without a restore.
const READABLE_CLASSES: [&str; 4] =
    ["STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", INTELLIGENT_TIERING];

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct RuleList {
    #[serde(rename = "Rule", alias = "IntelligentTieringConfiguration")]
    rules: Vec<Rule>,
    is_truncated: bool,
}

/// A lifecycle rule, or an archive configuration of Intelligent-Tiering.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Rule {
    #[serde(rename = "ID", alias = "Id")]
    id: String,
    status: String,
    /// The deprecated form of `filter`.
    prefix: Option<String>,
    filter: Filter,
    expiration: Expiration,
    #[serde(rename = "Transition")]
    transitions: Vec<Transition>,
}

/// It omits the size limits, because the cluster has objects of any size.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Filter {
    prefix: Option<String>,
    #[serde(rename = "Tag")]
    tags: Vec<Tag>,
    and: Option<Box<Filter>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Tag {
    key: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Expiration {
    days: Option<String>,
    date: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Transition {
    storage_class: String,
}

impl Rule {
    /// Returns whether the rule can select an object under `cluster_prefix`. Those have no tags.
    fn applies_to_prefix(&self, cluster_prefix: &str) -> bool {
        let filter = self.filter.and.as_deref().unwrap_or(&self.filter);
        let prefix = filter.prefix.as_deref().or(self.prefix.as_deref()).unwrap_or("");
        self.status != "Disabled"
            && filter.tags.iter().all(|tag| tag.key.is_empty())
            && (cluster_prefix.starts_with(prefix) || prefix.starts_with(cluster_prefix))
    }

    fn list_storage_classes(&self) -> impl Iterator<Item = &str> {
        self.transitions.iter().map(|transition| transition.storage_class.as_str())
    }

    fn describe_harm(&self) -> Option<String> {
        let id = &self.id;
        if self.expiration.days.is_some() || self.expiration.date.is_some() {
            return Some(format!("lifecycle rule {id:?} expires the cluster's objects"));
        }
        let class = self.list_storage_classes().find(|class| !READABLE_CLASSES.contains(class))?;
        Some(format!("lifecycle rule {id:?} archives the cluster's objects in {class}"))
    }
}

impl S3Backend {
    /// Describes a rule that would expire or archive an object of the cluster. `None` means that the
    /// store has stated that there is no such rule.
    pub(crate) async fn find_harmful_lifecycle_rule(&self) -> Result<Option<String>, BackendError> {
        let reply = self.send_with_retries(Method::GET, "", &[("lifecycle", "")]).await?;
        if reply.has_error(404, "NoSuchLifecycleConfiguration") {
            return Ok(None);
        }
        let RuleList { mut rules, .. } = reply.parse_configuration("LifecycleConfiguration")?;
        rules.retain(|rule| rule.applies_to_prefix(&self.config.prefix));
        let is_tiered = rules
            .iter()
            .flat_map(Rule::list_storage_classes)
            .any(|class| class == INTELLIGENT_TIERING);
        let description = match rules.iter().find_map(Rule::describe_harm) {
            None if is_tiered => self.find_archive_tier().await?,
            description => description,
        };
        Ok(description.as_deref().map(sanitize_text))
    }

    async fn find_archive_tier(&self) -> Result<Option<String>, BackendError> {
        let reply = self.send_with_retries(Method::GET, "", &[("intelligent-tiering", "")]).await?;
        // Amazon's API reference has the first name, and its SDK for Java the second.
        let root_name = "ListBucketIntelligentTieringConfigurationsOutput";
        let RuleList { rules, is_truncated } = match reply.parse_xml(root_name) {
            Ok(list) if reply.status.is_success() => list,
            _ => reply.parse_configuration("ListIntelligentTieringConfigurationsResult")?,
        };
        match rules.iter().find(|rule| rule.applies_to_prefix(&self.config.prefix)) {
            Some(Rule { id, .. }) => Ok(Some(format!(
                "Intelligent-Tiering configuration {id:?} archives the cluster's objects"
            ))),
            None if is_truncated => Err(BackendError::Denied(
                "the Intelligent-Tiering configurations exceed one page".into(),
            )),
            None => Ok(None),
        }
    }

    /// Reads the rules for [`tierkv_store::Backend::get_lifecycle_state`]. A harmful rule stays
    /// reported until the store states that it is gone.
    pub async fn update_lifecycle_state(&self) -> Result<(), BackendError> {
        let result = self.find_harmful_lifecycle_rule().await;
        let mut state = self.lifecycle_state.lock();
        *state = match &result {
            Ok(None) => LifecycleState::Safe,
            _ if *state == LifecycleState::Harmful => LifecycleState::Harmful,
            Ok(Some(rule)) => {
                tracing::error!(bucket = self.config.bucket, rule, "the bucket will lose data");
                LifecycleState::Harmful
            }
            Err(_) => LifecycleState::Unknown,
        };
        result.map(drop)
    }

    /// Calls [`Self::update_lifecycle_state`] every minute, and never returns.
    pub async fn monitor_lifecycle_rules(&self) {
        let mut has_failed = false;
        loop {
            let result = self.update_lifecycle_state().await;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot check the bucket's lifecycle rules");
            }
            has_failed = result.is_err();
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
