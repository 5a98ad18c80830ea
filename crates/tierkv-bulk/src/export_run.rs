//! One run of an export at a location that an earlier or a concurrent run may also use.
//!
//! A run owns the location while its token file exists, and a later run deletes that token. Only a run
//! that finds no file of another one uses the plain file names, so no late request hits another's file.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tierkv_format::NamespaceId;

use crate::export_manifest::{INCOMPLETE_MARKER, MANIFEST_NAME};
use crate::export_output::{ExportOutput, OutputFile};

const FILE_PREFIX: &str = "namespace-";
/// Parquet readers skip names that start with an underscore.
const TOKEN_PREFIX: &str = "_run-";
const MARKER_TEXT: Bytes = Bytes::from_static(b"The export has not finished.\n");

pub(crate) struct ExportRun {
    pub output: ExportOutput,
    token_name: String,
    file_suffix: String,
    is_replaced: AtomicBool,
}

/// Returns the names in `output`, which must be those of exports that did not finish.
async fn list_unfinished_files(output: &ExportOutput) -> Result<Vec<String>> {
    let mut names = output.list_names("").await?;
    let has_marker = names.extract_if(.., |name| name == INCOMPLETE_MARKER).count() > 0;
    let is_data = |name: &String| {
        name.starts_with(".tmp") || (name.starts_with(FILE_PREFIX) && name.ends_with(".parquet"))
    };
    let is_unfinished =
        |name: &String| name.starts_with(TOKEN_PREFIX) || (has_marker && is_data(name));
    ensure!(names.iter().all(is_unfinished), "it is not empty");
    Ok(names)
}

impl ExportRun {
    /// Marks `output` as incomplete, and ends every other run there. `id` is random.
    pub async fn start(output: ExportOutput, id: u64) -> Result<Self> {
        list_unfinished_files(&output).await?;
        let token_name = format!("{TOKEN_PREFIX}{id:016x}");
        for name in [&token_name, INCOMPLETE_MARKER] {
            output.write_file(name, MARKER_TEXT, || async { Ok(()) }).await?;
        }
        let mut names = list_unfinished_files(&output).await?;
        names.retain(|name| *name != token_name);
        let file_suffix = if names.is_empty() { String::new() } else { format!("-{id:016x}") };
        let run = Self { output, token_name, file_suffix, is_replaced: false.into() };
        if !names.is_empty() {
            run.remove_other_runs(names).await?;
        }
        Ok(run)
    }

    async fn remove_other_runs(&self, mut names: Vec<String>) -> Result<()> {
        names.retain(|name| name.starts_with(TOKEN_PREFIX));
        self.output.remove_files(&names).await?;
        // A run checks its token after each upload. So this lists every file that the run will not
        // delete itself, and the manifest of a run that succeeds.
        let mut names = list_unfinished_files(&self.output).await?;
        names.retain(|name| !name.starts_with(TOKEN_PREFIX));
        // Otherwise the files may be those of a later run.
        self.check_token().await?;
        self.output.remove_files(&names).await
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(SeqCst)
    }

    async fn check_token(&self) -> Result<()> {
        if self.output.list_names(&self.token_name).await?.is_empty() {
            self.is_replaced.store(true, SeqCst);
        }
        ensure!(
            !self.is_replaced(),
            "another export to --output has started, and replaces this one"
        );
        Ok(())
    }

    /// Saves file `index` of `namespace`, and returns its name.
    pub async fn save_file(
        &self,
        namespace: NamespaceId,
        index: usize,
        file: OutputFile,
    ) -> Result<String> {
        let name = match index {
            0 => format!("{FILE_PREFIX}{namespace:05}{}.parquet", self.file_suffix),
            _ => format!("{FILE_PREFIX}{namespace:05}-{index:06}{}.parquet", self.file_suffix),
        };
        self.output.save_file(&name, file).await?;
        let result = self.check_token().await;
        if self.is_replaced() {
            self.output.remove_files(std::slice::from_ref(&name)).await?;
        }
        result.map(|()| name)
    }

    pub async fn finish(&self, manifest: Vec<u8>) -> Result<()> {
        self.check_token().await?;
        self.output.write_file(MANIFEST_NAME, manifest.into(), || self.check_token()).await?;
        self.check_token().await?;
        self.output.remove_files(&[INCOMPLETE_MARKER.into(), self.token_name.clone()]).await
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use tierkv_runtime::Env;
    use tierkv_store::{Fault, FaultRule, MemoryBackend, Method};

    use super::*;

    async fn start_run(backend: &MemoryBackend, id: u64) -> Result<ExportRun> {
        ExportRun::start(ExportOutput::Bucket(backend.create_store(&Env::for_test(id))), id).await
    }

    async fn save_text(run: &ExportRun, namespace: NamespaceId, text: &str) -> Result<String> {
        let mut file = run.output.create_file()?;
        file.write_all(text.as_bytes())?;
        run.save_file(namespace, 0, file).await
    }

    #[tokio::test(start_paused = true)]
    async fn replaced_run_fails_and_changes_no_file_of_its_successor() {
        let backend = MemoryBackend::new(1);
        let first = start_run(&backend, 1).await.unwrap();
        assert_eq!(save_text(&first, 0, "first").await.unwrap(), "namespace-00000.parquet");
        let second = start_run(&backend, 2).await.unwrap();
        let mut expected_names = vec![MANIFEST_NAME.to_owned()];
        for namespace in 0..2 {
            expected_names.push(save_text(&second, namespace, "second").await.unwrap());
        }
        second.finish("second".into()).await.unwrap();
        save_text(&first, 1, "first").await.unwrap_err();
        first.finish("first".into()).await.unwrap_err();
        assert_eq!(backend.list_keys(""), expected_names);
        assert!(
            expected_names.iter().all(|name| backend.read_object(name).unwrap().bytes == "second")
        );
    }

    #[tokio::test(start_paused = true)]
    async fn late_marker_does_not_let_the_next_run_delete_a_finished_export() {
        let backend = MemoryBackend::new(1);
        let run = start_run(&backend, 1).await.unwrap();
        let name = save_text(&run, 0, "rows").await.unwrap();
        run.finish("manifest".into()).await.unwrap();
        backend.write_object(INCOMPLETE_MARKER, MARKER_TEXT);
        assert!(start_run(&backend, 2).await.is_err());
        assert!(backend.read_object(&name).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn torn_upload_is_replaced_without_a_delete_that_can_apply_late() {
        for name in ["namespace-00000.parquet", MANIFEST_NAME] {
            let (backend, delay) = (MemoryBackend::new(1), Duration::from_secs(60));
            let faults = [
                (Fault::TornWrite { is_acknowledged: true }, Method::Put),
                (Fault::DelayedApply(delay), Method::Delete),
            ];
            backend.set_faults(faults.map(|(fault, method)| {
                FaultRule::new(fault).with_method(method).with_key(name).with_count(1)
            }));
            let run = start_run(&backend, 1).await.unwrap();
            save_text(&run, 0, "content").await.unwrap();
            run.finish("content".into()).await.unwrap();
            tokio::time::sleep(2 * delay).await;
            assert_eq!(backend.read_object(name).unwrap().bytes, "content");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_delete_removes_no_file_of_its_run() {
        let backend = MemoryBackend::new(1);
        save_text(&start_run(&backend, 1).await.unwrap(), 0, "first").await.unwrap();
        let delay = Duration::from_secs(60);
        let rule = FaultRule::new(Fault::DelayedApply(delay)).with_method(Method::Delete);
        backend.set_faults([rule.with_key(FILE_PREFIX).with_count(1)]);
        let run = start_run(&backend, 2).await.unwrap();
        let name = save_text(&run, 0, "second").await.unwrap();
        run.finish("manifest".into()).await.unwrap();
        tokio::time::sleep(2 * delay).await;
        assert_eq!(backend.list_keys(""), [MANIFEST_NAME, &name]);
    }
}
