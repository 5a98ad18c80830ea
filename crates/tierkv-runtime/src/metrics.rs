//! Declares each statistic once, as a field of `TIERKV STATUS` and as a Prometheus metric.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
pub use prometheus_client::metrics::MetricType;
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use serde::Serialize;

/// Defines a serializable struct with public fields, and its method `list_metrics`.
///
/// `=> Counter` or `=> Gauge` makes a field a metric, with its documentation as the help text. Calls of
/// [`Metric`]'s `with_` methods may follow. A field with `#[serde(flatten)]` adds its own metrics.
///
/// The optional second struct has a shared [`Counter`] for each name. Each is also a field of the
/// first struct, which `get_statistics` fills.
#[macro_export]
macro_rules! define_statistics {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {$(
            $(#[doc = $help:literal])*
            $(#[serde($flatten:ident)])?
            $field:ident: $type:ty $(=> $metric_type:ident $(.$method:ident($($argument:expr)?))*)?,
        )*}
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, serde::Serialize)]
        $visibility struct $name {
            $($(#[doc = $help])* $(#[serde($flatten)])? pub $field: $type,)*
        }

        impl $name {
            pub fn list_metrics(&self) -> Vec<$crate::metrics::Metric> {
                use $crate::metrics::{Metric, MetricType};
                let mut metrics = Vec::new();
                $(
                    $(
                        let $flatten = self.$field.list_metrics();
                        metrics.extend($flatten);
                    )?
                    let _help = concat!($($help),*).trim();
                    $(
                        let metric =
                            Metric::new(MetricType::$metric_type, stringify!($field), _help, &self.$field);
                        metrics.push(metric$(.$method($($argument)?))*);
                    )?
                )*
                metrics
            }
        }
    };
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident { $($fields:tt)* }
        $counters_visibility:vis struct $counters:ident {
            $($(#[doc = $help:literal])+ $counter:ident $(.$method:ident($($argument:expr)?))*,)*
        }
    ) => {
        $crate::define_statistics! {
            $(#[$attribute])*
            $visibility struct $name {
                $($fields)*
                $($(#[doc = $help])+ $counter: u64 => Counter$(.$method($($argument)?))*,)*
            }
        }

        #[derive(Default)]
        $counters_visibility struct $counters {
            $(pub $counter: $crate::metrics::Counter,)*
        }

        impl $counters {
            /// The fields that are not counters have their default values.
            pub fn get_statistics(&self) -> $name {
                let mut statistics = $name::default();
                $(statistics.$counter = self.$counter.get();)*
                statistics
            }
        }
    };
}

/// The value of one time series.
#[derive(Debug)]
pub struct Sample {
    pub label_value: Option<String>,
    pub value: f64,
}

/// The current samples of one metric, which has at most one label.
#[derive(Debug)]
pub struct Metric {
    pub name: &'static str,
    pub samples: Vec<Sample>,
    metric_type: MetricType,
    help: &'static str,
    label: Option<&'static str>,
}

impl Metric {
    pub fn new(
        metric_type: MetricType,
        name: &'static str,
        help: &'static str,
        value: &impl ToSamples,
    ) -> Self {
        Self { name, samples: value.to_samples(), metric_type, help, label: None }
    }

    pub fn with_name(self, name: &'static str) -> Self {
        Self { name, ..self }
    }

    /// Names the label whose values are the keys of a map.
    pub fn with_label(self, label: &'static str) -> Self {
        Self { label: Some(label), ..self }
    }

    /// Renames a field in milliseconds, and converts its values to seconds.
    pub fn with_name_in_seconds(mut self, name: &'static str) -> Self {
        self.samples.iter_mut().for_each(|sample| sample.value /= 1000.0);
        self.with_name(name)
    }

    pub fn add_to_registry(self, registry: &mut Registry) {
        // The encoder appends this suffix to the name of a counter.
        registry.register(
            self.name.trim_end_matches("_total"),
            self.help.trim_end_matches('.'),
            self,
        );
    }
}

impl EncodeMetric for Metric {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.samples.iter().try_for_each(|Sample { label_value, value }| {
            let labels = Vec::from_iter(self.label.zip(label_value.as_deref()));
            let mut encoder = encoder.encode_family(&labels)?;
            match self.metric_type {
                MetricType::Counter => encoder.encode_counter::<NoLabelSet, _, f64>(value, None),
                _ => encoder.encode_gauge(value),
            }
        })
    }

    fn metric_type(&self) -> MetricType {
        self.metric_type
    }
}

/// The type of a field that is a metric.
pub trait ToSamples {
    fn to_samples(&self) -> Vec<Sample>;
}

macro_rules! implement_to_samples {
    ($($number:ty),*) => {$(
        impl ToSamples for $number {
            fn to_samples(&self) -> Vec<Sample> {
                vec![Sample { label_value: None, value: *self as f64 }]
            }
        }
    )*};
}

implement_to_samples!(u8, u16, u32, u64, usize, f32, f64);

impl ToSamples for bool {
    fn to_samples(&self) -> Vec<Sample> {
        u8::from(*self).to_samples()
    }
}

impl<T: ToSamples> ToSamples for Option<T> {
    fn to_samples(&self) -> Vec<Sample> {
        self.iter().flat_map(T::to_samples).collect()
    }
}

/// A key must serialize as a string, a number or a unit variant.
impl<K: Serialize, V: ToSamples> ToSamples for BTreeMap<K, V> {
    fn to_samples(&self) -> Vec<Sample> {
        let mut samples = Vec::new();
        for (key, value) in self {
            let key = fmt::from_fn(|formatter| key.serialize(formatter));
            let add_label = |sample| Sample { label_value: Some(key.to_string()), ..sample };
            samples.extend(value.to_samples().into_iter().map(add_label));
        }
        samples
    }
}
