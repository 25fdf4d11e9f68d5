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

/// The name that the SDK for Java 2 gives its client on `HttpURLConnection`, which resends a POST whose connection closes
/// without a response. The SDK's other clients do not, and an application can put any text before the SDK's name.
const RESENDING_JAVA_CLIENT: &str = "UrlConnection";

impl SdkProfile {
    /// That of a request without an invocation id, for which the gateway draws one.
    pub const WITHOUT_IDS: Self = Self { has_unique_ids: true, numbering: Numbering::Exact };

    pub fn from_user_agent(user_agent: &[u8]) -> Self {
        if let Some(&(_, profile)) = SDK_PROFILES.iter().find(|(prefix, _)| user_agent.starts_with(prefix)) {
            return profile;
        }
        let is_resending = String::from_utf8_lossy(user_agent).contains(RESENDING_JAVA_CLIENT);
        Self { has_unique_ids: false, numbering: if is_resending { Numbering::Resending } else { Numbering::Exact } }
    }
}

#[cfg(test)]
mod tests {
    use super::{Numbering, SdkProfile};

    #[test]
    fn test_only_the_url_connection_client_of_java_resends() {
        for (user_agent, is_resending) in [
            ("aws-sdk-java/2.20.162 Java/17.0.8 io/sync http/UrlConnection cfg/retry-mode/legacy", true),
            ("game/1.0, aws-sdk-java/2.30.0 md/io#sync md/http#UrlConnection ua/2.1", true),
            ("aws-sdk-java/2.30.0 md/io#sync md/http#Apache ua/2.1", false),
        ] {
            let numbering = SdkProfile::from_user_agent(user_agent.as_bytes()).numbering;
            assert_eq!(numbering == Numbering::Resending, is_resending, "user_agent={user_agent}");
        }
    }
}
