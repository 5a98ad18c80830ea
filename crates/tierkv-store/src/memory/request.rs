//! How a [`MemoryBackend`] answers requests.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::Rng;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::bucket::{StoredObject, Write};
use super::fault::{Fault, RequestLine, flip_random_bit, truncate_randomly};
use super::{MemoryBackend, State};
use crate::backend::{
    Backend, BackendError, Condition, ListPage, ListStart, Method, Object, ObjectMetadata,
    RangeReply, Upload,
};
use crate::clock::ClockSample;

/// The timing and the fault of one request, drawn when it is sent.
struct Plan {
    apply_time: Instant,
    reply_time: Instant,
    fault: Option<Fault>,
}

impl Plan {
    /// Returns the time at which a PUT or DELETE applies.
    fn get_write_time(&self) -> Instant {
        match self.fault {
            Some(Fault::DelayedApply(delay)) => self.reply_time + delay,
            _ => self.apply_time,
        }
    }
}

async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

impl State {
    fn find_object(&self, key: &str) -> Result<&StoredObject, BackendError> {
        self.bucket.objects.0.get(key).ok_or(BackendError::NotFound)
    }

    /// Returns the time at which `byte_count` more bytes have passed the link, if its rate is limited.
    fn reserve_link(&mut self, byte_count: usize) -> Option<Instant> {
        let (bytes_per_second, idle_time) = self.link.as_mut()?;
        let duration = Duration::from_secs_f64(byte_count as f64 / *bytes_per_second);
        *idle_time = Instant::now().max(*idle_time) + duration;
        Some(*idle_time)
    }

    fn download_bytes(&mut self, bytes: &Bytes, fault: Option<Fault>) -> Bytes {
        self.statistics.bytes_read += bytes.len() as u64;
        match fault {
            Some(Fault::FlipDownload) => flip_random_bit(bytes, &mut self.random),
            Some(Fault::TruncateDownload) => truncate_randomly(bytes, &mut self.random),
            Some(Fault::RepeatedFlipDownload) if !bytes.is_empty() => {
                let mut damaged = bytes.to_vec();
                damaged[bytes.len() / 2] ^= 0x10;
                damaged.into()
            }
            _ => bytes.clone(),
        }
    }
}

impl MemoryBackend {
    fn draw_plan(&self, request: &RequestLine) -> Plan {
        let State { random, latency, rules, statistics, .. } = &mut *self.lock_state();
        *statistics.request_counts.entry(request.method).or_default() += 1;
        let mut extra_delay = Duration::ZERO;
        let mut fault = None;
        for rule in self.client_rules.lock().iter_mut().chain(rules) {
            let Some(fired) = rule.try_fire(request, random, fault.is_some()) else { continue };
            *statistics.fault_counts.entry(fired.get_name()).or_default() += 1;
            match fired {
                Fault::Latency(delay) => extra_delay += delay,
                _ => fault = Some(fired),
            }
        }
        let duration = latency.draw_duration(request.method, random);
        let start = Instant::now() + extra_delay;
        Plan { apply_time: start + duration / 2, reply_time: start + duration, fault }
    }

    /// Returns the plan of a request that will apply, or else its error.
    async fn accept_request(&self, request: RequestLine<'_>) -> Result<Plan, BackendError> {
        let plan = self.draw_plan(&request);
        let error = match plan.fault {
            Some(Fault::Timeout) => std::future::pending().await,
            Some(Fault::Unavailable) => BackendError::Failed("503 ServiceUnavailable".into()),
            Some(Fault::Denied) => BackendError::Denied("403 AccessDenied".into()),
            Some(Fault::Throttle { .. }) => BackendError::Throttled,
            Some(Fault::Conflict) => BackendError::Conflict,
            Some(Fault::NotFound) => BackendError::NotFound,
            _ => return Ok(plan),
        };
        wait_until(plan.reply_time).await;
        Err(error)
    }

    async fn receive_reply(&self, plan: &Plan) {
        wait_until(plan.reply_time).await;
        let unix_ms = self.state.lock().bucket.get_unix_ms(plan.apply_time);
        if let Some(sample) = ClockSample::from_date(unix_ms, plan.apply_time) {
            *self.clock_sample.lock() = Some(sample);
        }
    }

    async fn transfer_bytes(&self, bytes: &[u8]) {
        // In slices, so that a large transfer does not block small ones.
        for slice in bytes.chunks(256 << 10) {
            let Some(end) = self.lock_state().reserve_link(slice.len()) else { break };
            wait_until(end).await;
        }
    }

    async fn run_read<T>(
        &self,
        method: Method,
        key: &str,
        read: impl FnOnce(&mut State, Option<Fault>) -> Result<T, BackendError>,
    ) -> Result<T, BackendError> {
        let request = RequestLine { method, keys: &[key], is_conditional: false };
        let plan = self.accept_request(request).await?;
        wait_until(plan.apply_time).await;
        let result = read(&mut self.lock_state(), plan.fault);
        self.receive_reply(&plan).await;
        result
    }

    /// Returns an error if the fault hides the write's result from the client.
    async fn run_write(&self, plan: &Plan, write: Write) -> Result<(), BackendError> {
        self.lock_state().bucket.schedule_write(plan.get_write_time(), write);
        self.receive_reply(plan).await;
        self.state.lock().bucket.apply_due_writes();
        match plan.fault {
            Some(
                Fault::LostAck
                | Fault::DelayedApply(_)
                | Fault::TornWrite { is_acknowledged: false }
                | Fault::FlipUpload { is_acknowledged: false },
            ) => Err(BackendError::Failed("500 InternalError".into())),
            _ => Ok(()),
        }
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        let read = self.run_read(Method::Get, key, |state, fault| {
            let object = state.bucket.objects.read_object(key).ok_or(BackendError::NotFound)?;
            Ok(Object { bytes: state.download_bytes(&object.bytes, fault), ..object })
        });
        let object = read.await?;
        if self.state.lock().limits_all_transfers {
            self.transfer_bytes(&object.bytes).await;
        }
        Ok(object)
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        let read = self.run_read(Method::Get, key, |state, fault| {
            let stored = &state.find_object(key)?.bytes;
            let object_length = stored.len() as u64;
            let [start, end] = [range.start, range.end].map(|at| at.min(object_length) as usize);
            let bytes = stored.slice(start..end);
            Ok(RangeReply { bytes: state.download_bytes(&bytes, fault), object_length })
        });
        let reply = read.await?;
        self.transfer_bytes(&reply.bytes).await;
        Ok(reply)
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        self.run_read(Method::Head, key, |state, _| Ok(state.find_object(key)?.metadata.clone()))
            .await
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        if self.state.lock().limits_all_transfers {
            self.transfer_bytes(&upload.bytes).await;
        }
        let is_conditional = *condition != Condition::None;
        let request = RequestLine { method: Method::Put, keys: &[key], is_conditional };
        let plan = self.accept_request(request).await?;
        let arrival_ms = self.state.lock().bucket.get_unix_ms(Instant::now());
        if upload.expiry_ms.is_some_and(|expiry_ms| arrival_ms > expiry_ms / 1000 * 1000)
            && plan.fault != Some(Fault::IgnoreCondition)
        {
            self.receive_reply(&plan).await;
            return Err(BackendError::Denied("403 AccessDenied: Request has expired".into()));
        }
        let bytes = {
            let State { random, statistics, .. } = &mut *self.lock_state();
            statistics.bytes_written += upload.bytes.len() as u64;
            match plan.fault {
                Some(Fault::TornWrite { .. }) => truncate_randomly(&upload.bytes, random),
                Some(Fault::FlipUpload { .. }) => flip_random_bit(&upload.bytes, random),
                _ => upload.bytes.clone(),
            }
        };
        let (reply, mut receiver) = oneshot::channel();
        let condition = match plan.fault {
            Some(Fault::IgnoreCondition) => Condition::None,
            _ => condition.clone(),
        };
        let write = Write::Put { key: key.to_owned(), bytes, condition, reply };
        self.run_write(&plan, write).await?;
        receiver.try_recv().expect("an acknowledged write applies before its reply")
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        // A token is the last key of its page.
        let token = match start {
            ListStart::FirstKey => None,
            ListStart::Token(key) | ListStart::AfterKey(key) => Some(key.as_str()),
        };
        self.run_read(Method::List, prefix, |state, fault| {
            let mut page = state.bucket.list_page(prefix, token);
            if fault == Some(Fault::OmitListEntry) && !page.entries.is_empty() {
                page.entries.remove(state.random.random_range(0..page.entries.len()));
            }
            Ok(page)
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let key_views: Vec<&str> = keys.iter().map(String::as_str).collect();
        let request =
            RequestLine { method: Method::Delete, keys: &key_views, is_conditional: false };
        let plan = self.accept_request(request).await?;
        self.run_write(&plan, Write::Delete { keys: keys.to_vec() }).await?;
        Ok(keys.to_vec())
    }

    fn get_location(&self) -> String {
        self.lock_state().location.clone()
    }

    fn get_clock_sample(&self) -> Option<ClockSample> {
        *self.clock_sample.lock()
    }
}
