//! What the retry headers of each SDK can be trusted for. The SDK is recognized by its `User-Agent`.

/// How an SDK numbers the requests of a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Numbering {
    /// It sends each attempt number once.
    Exact,
    /// It repeats a request, number and all, when a reused connection closes without a response. So even its first
    /// attempt is a possible retry.
    Resending,
    /// Like `Resending`, or it counts from 0. Its ids are unique, so its numbers are not needed.
    Ignored,
}

#[derive(Clone, Copy)]
pub(crate) struct SdkProfile {
    /// No two calls have one invocation id, even after a fork.
    pub has_unique_ids: bool,
    pub numbering: Numbering,
}

/// By `User-Agent` prefix. Other SDKs draw their ids from a generator in the process, which a fork or a snapshot copies.
const SDK_PROFILES: [(&[u8], SdkProfile); 8] = [
    (b"Boto3/", SdkProfile { has_unique_ids: true, numbering: Numbering::Exact }),
    (b"Botocore/", SdkProfile { has_unique_ids: true, numbering: Numbering::Exact }),
    (b"aws-cli/", SdkProfile { has_unique_ids: true, numbering: Numbering::Exact }),
    (b"aws-sdk-go-v2/", SdkProfile { has_unique_ids: true, numbering: Numbering::Exact }),
    (b"aws-sdk-dotnet", SdkProfile { has_unique_ids: true, numbering: Numbering::Ignored }),
    (b"aws-sdk-php", SdkProfile { has_unique_ids: true, numbering: Numbering::Ignored }),
    (b"aws-sdk-ruby", SdkProfile { has_unique_ids: true, numbering: Numbering::Ignored }),
    (b"aws-sdk-cpp/", SdkProfile { has_unique_ids: false, numbering: Numbering::Resending }),
];

impl SdkProfile {
    pub fn from_user_agent(user_agent: &[u8]) -> Self {
        let entry = SDK_PROFILES.iter().find(|(prefix, _)| user_agent.starts_with(prefix));
        entry.map_or(Self { has_unique_ids: false, numbering: Numbering::Exact }, |&(_, profile)| profile)
    }
}
