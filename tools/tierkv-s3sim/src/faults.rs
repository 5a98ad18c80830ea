//! Fault rules and the seeded decisions that they make.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::latency::LatencyProfile;
use crate::request::{RequestClass, S3Request};

const MAX_DELAY_MS: f64 = 86_400_000.0;
const MAX_RULE_COUNT: usize = 1000;
/// Above this many throttled prefixes, the idle ones are forgotten.
const MAX_PREFIX_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultKind {
    Latency,
    Unavailable,
    Timeout,
    Throttle,
    Conflict,
    LostAck,
    DelayedApply,
    TornWrite,
    FlipUpload,
    FlipDownload,
    TruncateDownload,
    RepeatedFlipDownload,
    NotFound,
    OmitListEntry,
    FlipListEntry,
}

/// A point in a request's processing. At most one fault occurs at each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Admission,
    Upload,
    Delivery,
    Download,
    Listing,
}

impl FaultKind {
    const ALL: [Self; 15] = [
        Self::Latency,
        Self::Unavailable,
        Self::Timeout,
        Self::Throttle,
        Self::Conflict,
        Self::LostAck,
        Self::DelayedApply,
        Self::TornWrite,
        Self::FlipUpload,
        Self::FlipDownload,
        Self::TruncateDownload,
        Self::RepeatedFlipDownload,
        Self::NotFound,
        Self::OmitListEntry,
        Self::FlipListEntry,
    ];

    fn get_stage(self) -> Option<Stage> {
        match self {
            Self::Latency => None,
            Self::Unavailable
            | Self::Timeout
            | Self::Throttle
            | Self::Conflict
            | Self::NotFound => Some(Stage::Admission),
            Self::TornWrite | Self::FlipUpload => Some(Stage::Upload),
            Self::LostAck | Self::DelayedApply => Some(Stage::Delivery),
            Self::FlipDownload | Self::TruncateDownload | Self::RepeatedFlipDownload => {
                Some(Stage::Download)
            }
            Self::OmitListEntry | Self::FlipListEntry => Some(Stage::Listing),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reply {
    #[default]
    Error,
    Ok,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    fault: FaultKind,
    methods: Option<Vec<RequestClass>>,
    key_contains: Option<String>,
    probability: Option<f64>,
    /// The number of faults that remain.
    count: Option<u64>,
    delay_ms: Option<f64>,
    requests_per_second: Option<f64>,
    prefix_depth: Option<usize>,
    /// Characters of the key that belong to the prefix after its `prefix_depth` components.
    #[serde(default)]
    prefix_characters: usize,
    #[serde(default)]
    reply: Reply,
    #[serde(skip)]
    token_buckets: HashMap<String, TokenBucket>,
}

struct TokenBucket {
    token_count: f64,
    updated: Instant,
}

impl Rule {
    fn validate(&self) -> Result<(), &'static str> {
        let needs_delay = matches!(self.fault, FaultKind::Latency | FaultKind::DelayedApply);
        if !(0.0..=1.0).contains(&self.probability.unwrap_or(1.0)) {
            Err("probability must be 0 to 1")
        } else if !self.delay_ms.map_or(!needs_delay, |delay| (0.0..=MAX_DELAY_MS).contains(&delay))
        {
            Err("delay_ms must be set to a value from 0 to 86400000")
        } else if self.fault == FaultKind::Throttle
            && !self.requests_per_second.is_some_and(|rate| rate >= 0.0)
        {
            Err("requests_per_second must be set to 0 or more")
        } else {
            Ok(())
        }
    }

    fn matches_request(&self, request: &S3Request) -> bool {
        let class = request.operation.get_class();
        let is_selected = |method: &RequestClass| {
            *method == class || (*method == RequestClass::Post && request.is_post)
        };
        let is_conditional_put = class == RequestClass::Put && !request.conditions.is_empty();
        let is_object_read =
            matches!(class, RequestClass::Get | RequestClass::Head) && !request.key.is_empty();
        self.count != Some(0)
            && (self.fault != FaultKind::NotFound || is_object_read)
            && (self.fault != FaultKind::Conflict || is_conditional_put)
            && self.methods.as_ref().is_none_or(|methods| methods.iter().any(is_selected))
            && (self.key_contains.as_ref())
                .is_none_or(|text| request.get_subjects().any(|key| key.contains(text)))
    }

    /// Takes a token for the request's prefix. A bucket holds one second's worth of tokens.
    fn try_take_token(&mut self, request: &S3Request, now: Instant) -> bool {
        let rate = self.requests_per_second.unwrap_or(0.0);
        let capacity = rate.ceil();
        let key = request.get_subjects().next().unwrap_or("");
        let depth = self.prefix_depth.unwrap_or_else(|| key.matches('/').count());
        let components = [request.bucket.as_str()].into_iter().chain(key.split('/').take(depth));
        let mut prefix = components.collect::<Vec<_>>().join("/") + "/";
        let next_component = key.split('/').nth(depth).unwrap_or("");
        prefix.extend(next_component.chars().take(self.prefix_characters));
        let count_tokens = |bucket: &TokenBucket| {
            capacity.min(bucket.token_count + (now - bucket.updated).as_secs_f64() * rate)
        };
        if self.token_buckets.len() > MAX_PREFIX_COUNT {
            self.token_buckets.retain(|_, bucket| count_tokens(bucket) < capacity);
        }
        let full = TokenBucket { token_count: capacity, updated: now };
        let bucket = self.token_buckets.entry(prefix).or_insert(full);
        let token_count = count_tokens(bucket);
        let is_admitted = token_count >= 1.0;
        *bucket = TokenBucket { token_count: token_count - f64::from(is_admitted), updated: now };
        is_admitted
    }

    fn try_trigger(&mut self, request: &S3Request, random: &mut StdRng) -> Option<Fault> {
        let is_triggered = self.matches_request(request)
            && !(self.fault == FaultKind::Throttle && self.try_take_token(request, Instant::now()))
            && random.random_bool(self.probability.unwrap_or(1.0));
        is_triggered.then(|| {
            self.count = self.count.map(|count| count - 1);
            let delay = Duration::from_secs_f64(self.delay_ms.unwrap_or(0.0) / 1000.0);
            Fault { kind: self.fault, delay, reply: self.reply, random: random.random() }
        })
    }
}

/// One occurrence of a rule's fault.
#[derive(Clone, Copy)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    pub delay: Duration,
    pub reply: Reply,
    /// Chooses the damaged offset, or the way in which a reply is lost.
    pub random: u64,
}

struct State {
    rules: Vec<Rule>,
    random: StdRng,
    counts: BTreeMap<FaultKind, u64>,
}

pub(crate) struct Faults {
    profile: LatencyProfile,
    state: Mutex<State>,
}

impl Faults {
    pub fn new(profile: LatencyProfile, seed: u64) -> Self {
        let counts = FaultKind::ALL.into_iter().map(|kind| (kind, 0)).collect();
        let state = State { rules: Vec::new(), random: StdRng::seed_from_u64(seed), counts };
        Self { profile, state: Mutex::new(state) }
    }

    /// Replaces all rules, or none if `json` is invalid.
    pub fn replace_rules(&self, json: &[u8]) -> Result<(), String> {
        let rules: Vec<Rule> = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        if rules.len() > MAX_RULE_COUNT {
            return Err(format!("{} rules exceed the limit of {MAX_RULE_COUNT}", rules.len()));
        }
        for (index, rule) in rules.iter().enumerate() {
            rule.validate().map_err(|message| format!("rule {index}: {message}"))?;
        }
        self.state.lock().rules = rules;
        Ok(())
    }

    /// Returns the profile's latency plus that of every `latency` rule that triggers.
    pub fn draw_latency(&self, request: &S3Request) -> Duration {
        let State { rules, random, counts } = &mut *self.state.lock();
        let mut latency = self.profile.draw_latency(request.operation.get_class(), random);
        for rule in rules.iter_mut().filter(|rule| rule.fault == FaultKind::Latency) {
            if let Some(fault) = rule.try_trigger(request, random) {
                *counts.entry(fault.kind).or_default() += 1;
                latency += fault.delay;
            }
        }
        latency
    }

    /// Returns the fault of the first rule of `stage` that triggers.
    pub fn draw_fault(&self, stage: Stage, request: &S3Request) -> Option<Fault> {
        let State { rules, random, counts } = &mut *self.state.lock();
        let mut rules = rules.iter_mut().filter(|rule| rule.fault.get_stage() == Some(stage));
        let fault = rules.find_map(|rule| rule.try_trigger(request, random))?;
        *counts.entry(fault.kind).or_default() += 1;
        Some(fault)
    }

    pub fn get_counts(&self) -> BTreeMap<FaultKind, u64> {
        self.state.lock().counts.clone()
    }
}
