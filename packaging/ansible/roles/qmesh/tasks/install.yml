---
# Unlike the apt module, this also finishes an installation that failed, and takes another build of the same version.
- name: Install the package
  ansible.builtin.command: # noqa: command-instead-of-module
    cmd: apt-get install -qy --reinstall --allow-downgrades -o Dpkg::Options::=--force-confold -o DPkg::Lock::Timeout=60 {{ qmesh_package_copy }}
  environment:
    DEBIAN_FRONTEND: noninteractive
  when: qmesh_package | length > 0 and qmesh_to_install
  changed_when: true

- name: Install the binary
  when: qmesh_binary | length > 0
  block:
    - name: Make the user
      ansible.builtin.user:
        name: "{{ qmesh_user }}"
        system: true
        create_home: false
    - name: Make the folder, which agents may enter but not list
      ansible.builtin.file:
        path: "{{ qmesh_dir }}"
        state: directory
        owner: "{{ qmesh_user }}"
        mode: "0751"
    - name: Copy the binary
      ansible.builtin.copy:
        src: "{{ qmesh_build_path }}"
        dest: "{{ qmesh_command }}"
        mode: "0755"
