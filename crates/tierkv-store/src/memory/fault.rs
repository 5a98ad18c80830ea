//! Latency models and fault rules, with the same meaning as in the S3 stand-in.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand_distr::StandardNormal;
use tokio::time::Instant;

use crate::backend::Method;

/// The duration of every request. Half of it passes before the request applies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Latency {
    None,
    Fixed(Duration),
    /// Log-normal with a 99th percentile of five times the median.
    LogNormal {
        put_median: Duration,
        other_median: Duration,
    },
}

impl Latency {
    /// PUT 30 ms median and 150 ms p99; other requests 20 ms and 100 ms.
    pub const S3: Self = Self::LogNormal {
        put_median: Duration::from_millis(30),
        other_median: Duration::from_millis(20),
    };

    pub(super) fn draw_duration(self, method: Method, random: &mut StdRng) -> Duration {
        const P99_STANDARD_SCORE: f64 = 2.3263;
        match self {
            Self::None => Duration::ZERO,
            Self::Fixed(duration) => duration,
            Self::LogNormal { put_median, other_median } => {
                let median = if method == Method::Put { put_median } else { other_median };
                let standard_score: f64 = random.sample(StandardNormal);
                median.mul_f64(5f64.powf(standard_score / P99_STANDARD_SCORE))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Adds a delay before the request applies.
    Latency(Duration),
    /// 503, not applied.
    Unavailable,
    /// No reply, not applied.
    Timeout,
    /// 403, not applied.
    Denied,
    /// 503 SlowDown above the rate, for each prefix: the first `prefix_depth` components of the
    /// key, by default its directory; 0 means the whole bucket.
    Throttle { requests_per_second: u32, prefix_depth: Option<usize> },
    /// 409 on a conditional PUT, not applied.
    Conflict,
    /// A PUT or DELETE applies, and the client gets an error.
    LostAck,
    /// The client gets an error, and its PUT or DELETE applies after the delay.
    DelayedApply(Duration),
    /// A PUT stores a proper prefix of its body. The ETag and CRC describe the stored bytes.
    TornWrite { is_acknowledged: bool },
    /// The same, with one bit flipped.
    FlipUpload { is_acknowledged: bool },
    /// One bit of a GET reply is flipped; the object is intact.
    FlipDownload,
    /// A GET reply is shortened; the object is intact.
    TruncateDownload,
    /// The middle byte of a GET reply is changed, so repeated downloads are equal; the object is intact.
    RepeatedFlipDownload,
    /// A GET or HEAD gets 404; the object exists.
    NotFound,
    /// A page of a listing lacks one random entry; the object exists.
    OmitListEntry,
    /// A conditional PUT applies although its condition does not hold. The protocol does not tolerate it.
    IgnoreCondition,
}

impl Fault {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Latency(_) => "latency",
            Self::Unavailable => "unavailable",
            Self::Timeout => "timeout",
            Self::Denied => "denied",
            Self::Throttle { .. } => "throttle",
            Self::Conflict => "conflict",
            Self::LostAck => "lost_ack",
            Self::DelayedApply(_) => "delayed_apply",
            Self::TornWrite { .. } => "torn_write",
            Self::FlipUpload { .. } => "flip_upload",
            Self::FlipDownload => "flip_download",
            Self::TruncateDownload => "truncate_download",
            Self::RepeatedFlipDownload => "repeated_flip_download",
            Self::NotFound => "not_found",
            Self::OmitListEntry => "omit_list_entry",
            Self::IgnoreCondition => "ignore_condition",
        }
    }

    fn can_affect(self, request: &RequestLine) -> bool {
        match self {
            Self::Conflict | Self::IgnoreCondition => request.is_conditional,
            Self::LostAck | Self::DelayedApply(_) => !request.method.is_read(),
            Self::TornWrite { .. } | Self::FlipUpload { .. } => request.method == Method::Put,
            Self::FlipDownload | Self::TruncateDownload | Self::RepeatedFlipDownload => {
                request.method == Method::Get
            }
            Self::NotFound => matches!(request.method, Method::Get | Method::Head),
            Self::OmitListEntry => request.method == Method::List,
            _ => true,
        }
    }
}

/// A fault and the requests that it affects. Latency rules add up; of the others, the first rule
/// that fires decides.
#[derive(Clone, Debug)]
pub struct FaultRule {
    pub fault: Fault,
    /// Empty for all methods.
    pub methods: Vec<Method>,
    pub key_contains: String,
    pub probability: f64,
    /// How many more times the rule may fire; `None` is unlimited.
    pub count: Option<u64>,
    /// How many more matching requests pass before the rule first fires.
    pub skip_count: u64,
}

impl FaultRule {
    /// Returns a rule that affects every request.
    pub fn new(fault: Fault) -> Self {
        Self {
            fault,
            methods: vec![],
            key_contains: String::new(),
            probability: 1.0,
            count: None,
            skip_count: 0,
        }
    }

    pub fn with_method(mut self, method: Method) -> Self {
        self.methods.push(method);
        self
    }

    pub fn with_key(self, key_contains: &str) -> Self {
        Self { key_contains: key_contains.to_owned(), ..self }
    }

    pub fn with_probability(self, probability: f64) -> Self {
        Self { probability, ..self }
    }

    pub fn with_count(self, count: u64) -> Self {
        Self { count: Some(count), ..self }
    }

    pub fn with_skip_count(self, skip_count: u64) -> Self {
        Self { skip_count, ..self }
    }
}

impl From<Fault> for FaultRule {
    fn from(fault: Fault) -> Self {
        Self::new(fault)
    }
}

/// The part of a request that rules match. A DELETE has several keys.
pub(super) struct RequestLine<'a> {
    pub method: Method,
    pub keys: &'a [&'a str],
    pub is_conditional: bool,
}

pub(super) struct ActiveRule {
    rule: FaultRule,
    /// For a throttle rule: when each prefix will have paid for the requests that it accepted.
    paid_until: BTreeMap<String, Instant>,
}

impl ActiveRule {
    pub fn new(rule: FaultRule) -> Self {
        Self { rule, paid_until: BTreeMap::new() }
    }

    /// Returns the rule's fault if it affects `request`. Once `is_decided`, only latency can.
    pub fn try_fire(
        &mut self,
        request: &RequestLine,
        random: &mut StdRng,
        is_decided: bool,
    ) -> Option<Fault> {
        let rule = &self.rule;
        let fault = rule.fault;
        let key = request.keys.iter().find(|key| key.contains(&rule.key_contains))?;
        let is_match = rule.count != Some(0)
            && (!is_decided || matches!(fault, Fault::Latency(_)))
            && fault.can_affect(request)
            && (rule.methods.is_empty() || rule.methods.contains(&request.method))
            && random.random::<f64>() < rule.probability;
        if !is_match {
            return None;
        }
        if rule.skip_count > 0 {
            self.rule.skip_count -= 1;
            return None;
        }
        if let Fault::Throttle { requests_per_second, prefix_depth } = fault {
            let components: Vec<&str> = key.split('/').collect();
            let depth = prefix_depth.unwrap_or(components.len() - 1).min(components.len());
            if self.try_accept(components[..depth].join("/"), requests_per_second) {
                return None;
            }
        }
        self.rule.count = self.rule.count.map(|count| count - 1);
        Some(fault)
    }

    /// A token bucket that holds one second of requests.
    fn try_accept(&mut self, prefix: String, requests_per_second: u32) -> bool {
        const BURST: Duration = Duration::from_secs(1);
        let Some(cost) = BURST.checked_div(requests_per_second) else { return false };
        let now = Instant::now();
        let paid_until = self.paid_until.entry(prefix).or_insert(now);
        let next = (*paid_until).max(now) + cost;
        let is_accepted = next <= now + BURST;
        if is_accepted {
            *paid_until = next;
        }
        is_accepted
    }
}

/// Flips one random bit, unless `bytes` is empty.
pub(super) fn flip_random_bit(bytes: &[u8], random: &mut StdRng) -> bytes::Bytes {
    let mut damaged = bytes.to_vec();
    if !damaged.is_empty() {
        damaged[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
    }
    damaged.into()
}

/// Returns a random proper prefix, unless `bytes` is empty.
pub(super) fn truncate_randomly(bytes: &bytes::Bytes, random: &mut StdRng) -> bytes::Bytes {
    bytes.slice(..random.random_range(0..bytes.len().max(1)))
}
