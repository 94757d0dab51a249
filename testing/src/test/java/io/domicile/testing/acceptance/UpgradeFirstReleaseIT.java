package io.domicile.testing.acceptance;

class UpgradeFirstReleaseIT extends UpgradeIT {
    UpgradeFirstReleaseIT() {
        super(Release.FIRST);
    }
}
