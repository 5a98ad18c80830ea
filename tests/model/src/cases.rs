//! The bounds of each check, and the defects that it must catch.

use std::fmt::Debug;

use crate::checker::{Case, Protocol};
use crate::identity::{self, Identity};
use crate::ownership::{self, Ownership};
use crate::{abandoned_writes, admission, clock, damage, init, repair, requests, runs};

pub fn list_cases() -> Vec<Case> {
    let mut cases = list_ownership_cases();
    cases.extend(crate::replica_reads::list_cases());
    cases.extend(list_small_cases("abandoned writes", abandoned_writes::AbandonedWrites, {
        use abandoned_writes::Defect::*;
        &[
            ConnectionOutlivesFailover,
            MoveForgetsFailover,
            ConnectionOutlivesFailure,
            ConnectionAgeFromAccept,
            NoDeadline,
            DeadlineFromRead,
            NoOvertakingCheck,
            IgnorePreviousOwner,
            CheckOutsideSlotLock,
            DropEveryWriteAfterClose,
            NoResetOfSilentPeer,
            SendTimeFromArrival,
            KeepaliveProvesClient,
            CheckIgnoresMissingInput,
            NoProbe,
            NoProbeAfterWait,
        ]
    }));
    cases.extend(list_small_cases("abandoned drops", crate::abandoned_drops::AbandonedDrops, {
        use crate::abandoned_drops::Defect::*;
        &[OvertakesWaitingWrite, CheckBeforePause]
    }));
    cases.extend(list_small_cases(
        "abandoned flushes",
        crate::abandoned_flushes::AbandonedFlushes,
        {
            use crate::abandoned_flushes::Defect::*;
            &[CheckBeforeToken, WritePassesToken, ExpiredTokenClears]
        },
    ));
    cases.extend(list_small_cases("backlog checks", crate::backlog_checks::BacklogChecks, {
        use crate::backlog_checks::Defect::*;
        &[
            InputVolumeProvesClient,
            ProxyAcknowledgementProvesClient,
            NoClientDelay,
            NoRead,
            NoProxyDelay,
            EvidenceCoversLaterWrites,
            MissingMemorySkipsRead,
        ]
    }));
    cases.extend(list_small_cases("script conflicts", crate::script_conflicts::ScriptConflicts, {
        use crate::script_conflicts::Defect::*;
        &[
            ScriptChecksOnlyDeclaredKeys,
            ScriptRecordsOnlyDeclaredKeys,
            RecordAtEvaluation,
            NoSlotLock,
        ]
    }));
    cases.extend(list_small_cases("delete holds", crate::delete_holds::DeleteHolds, {
        use crate::delete_holds::Defect::*;
        &[
            NoHold,
            HoldFromDelete,
            ReplyDatesItsPipeline,
            FirstRequestIsNew,
            IgnorePreviousOwner,
            UnboundedCloseDelay,
        ]
    }));
    cases.extend(list_small_cases("forwarding", crate::forwarding::Forwarding, {
        use crate::forwarding::Defect::*;
        &[
            SeveralMessagesInFlight,
            OwnerContinuesAfterRefusal,
            OwnerIgnoresEpoch,
            BrokenLinkIsEvidence,
            RepeatLostWrite,
            RepeatReadBeforeLostWrite,
        ]
    }));
    cases.extend(list_small_cases("pipeline", crate::pipeline::Pipeline, {
        use crate::pipeline::Defect::*;
        &[
            UnknownPredecessorPasses,
            AcceptBeforeQueue,
            OwnerContinuesAfterRefusal,
            ChangeEpochInFlight,
            RetryBeforeLaterOutcomes,
            RetryAfterLaterWrite,
            RetryKeepsLaterReads,
            BrokenLinkIsEvidence,
            WriteAfterRefusedWrite,
            OwnerIgnoresExpiry,
        ]
    }));
    cases.extend(list_small_cases("entry reads", crate::entry_reads::EntryReads, {
        use crate::entry_reads::Defect::*;
        &[
            RoundBeforeArrival,
            LookupBeforeArrival,
            CheckBeforeLookup,
            CachedWitnessSet,
            ProposedSetOnly,
            OneWitnessSuffices,
        ]
    }));
    cases.extend(list_small_cases("planned moves", crate::planned_moves::PlannedMoves, {
        use crate::planned_moves::Defect::*;
        &[
            ServeBeforeRevocation,
            ClaimantIgnoresPredecessor,
            ClaimDropsPredecessor,
            ReplaceUnrevokedPredecessor,
            DropPredecessorBeforeRevocation,
            KeepActivationClock,
        ]
    }));
    cases.extend(crate::coverage::list_cases());
    cases.extend(list_identity_cases());
    cases.extend(list_small_cases("forgetting", crate::forgetting::Forgetting, {
        use crate::forgetting::Defect::*;
        &[
            NoWait,
            OpenChallengeRenews,
            LeaseFromEndOfRead,
            ClockOmitsSuspension,
            IgnorePredecessor,
            WaitWithoutLimit,
            AcceptOtherChallenge,
            AcceptOtherStoppedProcess,
            RestoreAfterDeadline,
            AcceptLateRestoration,
            ReplaceLaterDamage,
            SupersededWithoutWait,
        ]
    }));
    cases.extend(list_small_cases("admission", admission::Admission, {
        use admission::Defect::*;
        &[NoSenderCheck, SenderByNodeId, NoRecipientCheck, RecipientByNodeId]
    }));
    cases.extend(list_small_cases("edits", crate::edits::Edits, {
        use crate::edits::Defect::*;
        &[
            EditOfFlushedBase,
            CutBeforeSentEdit,
            FlushNewerThanCut,
            EditOfPrunedBase,
            IgnoreBaseBatch,
            MergeAcrossWholeRow,
        ]
    }));
    cases.extend(list_small_cases("init", init::Init, {
        use init::Defect::*;
        &[
            UnconditionalPut,
            OwnClusterId,
            RecordBeforeManifests,
            IgnoreUsedManifest,
            IgnoreExistingRecord,
        ]
    }));
    cases.extend(list_small_cases("validated_time", crate::validated_time::ValidatedTime, {
        use crate::validated_time::Defect::*;
        &[
            StoreIsOneVote,
            StoreAloneDecides,
            ActivationAdoptsWallClock,
            TrustMonotonicGap,
            WitnessVotesAcrossGap,
            ServeDisputedKey,
            DeleteWritesNothing,
            IgnoreBootClock,
        ]
    }));
    cases.extend(list_small_cases("clock", clock::Clock, {
        use clock::Defect::*;
        &[
            ExpireAtLocalTime,
            SuccessorIgnoresWitnesses,
            SuccessorIgnoresManifest,
            ReadIgnoresQueuedPersist,
            ReadWaitsOnlyForExtensions,
            CompactAtLocalTime,
            NoWaitForLostTime,
        ]
    }));
    cases.extend(list_small_cases("damage", damage::Damage, {
        use damage::Defect::*;
        &[
            MergePastUnconfirmed,
            MergePastIndex,
            EvidenceSurvivesSuccess,
            CollectDuringDamage,
            NoWithdrawal,
            FailedMergeKeepsItsRuns,
        ]
    }));
    cases.extend(list_small_cases("requests", requests::Requests, {
        use requests::Defect::*;
        &[
            EvaluatePublishedOnly,
            EarlyDuplicateReply,
            ReportNotApplied,
            KeepQueueAfterFencing,
            DropRecordBeforeFloor,
            WatchIgnoresQueue,
            WatchIgnoresEpoch,
        ]
    }));
    cases.extend(list_small_cases("following logs", crate::following_logs::FollowingLogs, {
        use crate::following_logs::Defect::*;
        &[
            DiscardFollowingLogs,
            ListBeforeClaim,
            ClaimForgetsOwnerEpoch,
            AdoptSupersededLogs,
            AdoptPastGap,
            AdoptClearingBatch,
            ClearInOneObject,
            OverwriteUndoesFencing,
        ]
    }));
    cases.extend(list_small_cases(
        "overwritten claims",
        crate::overwritten_claims::OverwrittenClaims,
        crate::overwritten_claims::DEFECTS,
    ));
    cases.extend(list_small_cases(
        "lost heads",
        crate::lost_heads::LostHeads,
        crate::lost_heads::DEFECTS,
    ));
    cases.extend(list_small_cases(
        "rollbacks",
        crate::rollbacks::Rollbacks,
        crate::rollbacks::DEFECTS,
    ));
    cases.extend(list_small_cases("streams", crate::streams::Streams, crate::streams::DEFECTS));
    cases.extend(list_small_cases("ledger", crate::ledger::Ledger, crate::ledger::DEFECTS));
    cases.extend(list_small_cases(
        "tracked imports",
        crate::tracked_imports::TrackedImports,
        crate::tracked_imports::DEFECTS,
    ));
    cases.extend(list_small_cases(
        "ended data",
        crate::ended_data::EndedData,
        crate::ended_data::DEFECTS,
    ));
    cases.extend(list_small_cases(
        "copy tests",
        crate::copy_tests::CopyTests,
        crate::copy_tests::DEFECTS,
    ));
    cases.extend(list_small_cases("ingest", crate::ingest::Ingest, crate::ingest::DEFECTS));
    cases.extend(list_small_cases(
        "erase blocks",
        crate::erase_blocks::EraseBlocks,
        crate::erase_blocks::DEFECTS,
    ));
    cases.extend(list_small_cases("backup", crate::backup::Backup, crate::backup::DEFECTS));
    cases.extend(list_small_cases(
        "backup journal",
        crate::backup_journal::BackupJournal,
        crate::backup_journal::DEFECTS,
    ));
    cases.extend(list_small_cases(
        "backup sources",
        crate::backup_sources::BackupSources,
        crate::backup_sources::DEFECTS,
    ));
    cases.extend(list_small_cases("receipts", crate::receipts::Receipts, crate::receipts::DEFECTS));
    cases.extend(list_small_cases(
        "snapshots",
        crate::snapshots::Snapshots,
        crate::snapshots::DEFECTS,
    ));
    cases.extend(list_small_cases("runs", runs::Runs, {
        use runs::Defect::*;
        &[
            MergeDistantRuns,
            DropAnyTombstone,
            NoPin,
            PinOnlyRunIndexes,
            SkipUnreadableRun,
            NoConfirmationAfterMissing,
        ]
    }));
    cases.extend(list_small_cases("repair", repair::Repair, {
        use repair::Defect::*;
        &[IgnoreUnnamedLogs, AdoptUnnamedLogs, ClearInOneObject, CollectAfterOneSwap]
    }));
    cases
}

fn list_small_cases<D: Copy + Debug, P: Protocol>(
    name: &str,
    create_model: impl Fn(Option<D>) -> P,
    defects: &[D],
) -> Vec<Case> {
    let defect_cases =
        defects.iter().map(|defect| Case::for_defect(name, defect, create_model(Some(*defect))));
    [Case::for_rules(name, create_model(None))].into_iter().chain(defect_cases).collect()
}

fn list_identity_cases() -> Vec<Case> {
    use identity::Defect::*;
    let defects = [
        RevokeByNodeId,
        VoteByNodeId,
        StopRecordByNodeId,
        InheritUnprovenExit,
        PresumeWithSilentOwner,
        PresumeWithSilentWitness,
        NoPresumptionDelay,
        OwnerSkipsRegistrationRead,
        WitnessSkipsRegistrationRead,
    ];
    let create_model =
        |presume_exit| move |defect| Identity { witness_count: 3, presume_exit, defect };
    let mut cases = list_small_cases("identity, presumed exits", create_model(true), &defects);
    cases.extend(list_small_cases("identity", create_model(false), &[PresumeByDefault]));
    for presume_exit in [false, true] {
        cases.extend((0..3).map(|witness_count| {
            Case::for_rules(
                &format!("identity, k = {witness_count}, presume_exit = {presume_exit}"),
                Identity { witness_count, presume_exit, defect: None },
            )
        }));
    }
    cases
}

fn list_ownership_cases() -> Vec<Case> {
    use ownership::Defect::*;
    let two = Ownership { process_count: 2, max_sequence: 5, ..Ownership::default() };
    let swaps = Ownership { max_sequence: 6, tear_count: 2, delay_count: 1, ..two };
    let segments = Ownership { tear_count: 1, has_segments: true, ..two };
    let witnesses =
        Ownership { witness_count: Some(3), restart_count: 1, can_change_witnesses: true, ..two };
    let departures = Ownership { has_departures: true, can_change_witnesses: false, ..witnesses };
    let three = Ownership {
        process_count: 3,
        max_sequence: 6,
        witness_count: Some(1),
        ..Ownership::default()
    };
    let groups: [(&str, Ownership, &[_]); 5] = [
        (
            "swaps",
            swaps,
            &[NoIfMatch, NoNonce, NoReplyProof, NoReadAfterVoid, AcknowledgeBeforePublish],
        ),
        (
            "segments",
            segments,
            &[
                ClaimDropsEmbeddedCopy,
                ActivationDropsEmbeddedCopy,
                CollectUnresolvedUpload,
                CollectLaterEpoch,
            ],
        ),
        (
            "witnesses",
            witnesses,
            &[
                NoRevocation,
                SmallRevocationQuorum,
                ReplacementCountsAsOwner,
                NoHeadReadAfterRestart,
                HeadReadOverwritesEpoch,
                EarlyConfirmation,
                StoreConfirmsAnyManifest,
                OldWitnessesOnly,
                NewWitnessesOnly,
            ],
        ),
        ("departures", departures, &[ForgetRunningNode, ServeAfterRelease]),
        ("three processes", three, &[ClaimNamesClaimant, ServeBeforeActivation]),
    ];
    let mut cases = Vec::new();
    for (name, model, defects) in groups {
        cases.push(Case::for_rules(name, model));
        cases.extend(defects.iter().map(|defect| {
            Case::for_defect(name, defect, Ownership { defect: Some(*defect), ..model })
        }));
    }
    for count in 0..3 {
        let model = Ownership { witness_count: Some(count), has_departures: true, ..witnesses };
        cases.push(Case::for_rules(&format!("witnesses, k = {count}"), model));
    }

    let torn_three = Ownership { max_sequence: 5, tear_count: 2, witness_count: None, ..three };
    cases.push(Case::for_defect(
        "three processes",
        NoThirdRead,
        Ownership { defect: Some(NoThirdRead), ..torn_three },
    ));
    let faulty = Ownership { tear_count: 1, delay_count: 1, ..witnesses };
    let large_models = [
        ("large: swaps", Ownership { max_sequence: 7, tear_count: 3, ..swaps }),
        ("large: swaps, three processes", Ownership { delay_count: 1, ..torn_three }),
        ("large: segments", Ownership { max_sequence: 6, delay_count: 1, ..segments }),
        ("large: witnesses and store faults", faulty),
        ("large: witnesses, three processes", Ownership { witness_count: Some(3), ..three }),
        (
            "large: all rules",
            Ownership {
                witness_count: Some(1),
                has_segments: true,
                has_departures: true,
                ..faulty
            },
        ),
    ];
    cases.extend(large_models.map(|(name, model)| Case::for_rules(name, model).mark_large()));
    cases
}
